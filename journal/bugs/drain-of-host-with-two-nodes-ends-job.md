# A drain ended a job whose file only a node of the same host could reach

**Showed.** Each host had two nodes, and each rank a closed file on its host's own disk. `tocsin drain` reported success, the ranks went to another host, and the rollback ended the job.

**Found by.** A tester of the operator's tools.

**Cause.** [The check before a departure](drain-ends-job-with-local-file.md) was content if any other node had signed the file's journal.

**Fix.** Every node that stays must have signed it (`snapshot/files/recording/outputs.cpp`), as every one must have the paths that the ranks hold.

**Test.** `test_a_file_that_only_a_node_of_the_same_host_can_reach_keeps_its_node`, in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** A drain is refused even if the ranks would have gone to a node that shares the disk. One that gets no checkpoint is also refused if some node's tracer has not got round to signing.

Reproducers: drain-of-host-with-two-nodes-ends-job
