# A frozen node of the last run wrote into the resumed job's files

**Showed.** A job was interrupted while one node was frozen, and resumed. The old node woke, and stored into a file that it had mapped. The job exited with 0
and a wrong sum. A tester of the operator's tools found it.

**Cause.** The undo fenced the earlier job's writers, but took them all for dead, and so restored their files in place.

**Fix.** Each tracer holds a lock in a durable journal on a local disk. An earlier job's writer whose lock is still held is treated like a lost node that may
wake. A file that was written through a network is replaced in any case, now also by a node that sees it as local.

**Test.** `test_a_node_that_was_frozen_when_its_job_ended_does_not_reach_the_next_jobs_files`, in `tests/snapshot/files/test_lost_nodes.py`.

**Cost.** Such a resume copies the files that the frozen node was writing. It is refused, until that node is gone, if one has hard links or a call by path was
under way.

Reproducers: frozen-node-of-last-job-writes-on
