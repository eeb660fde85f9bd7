# A job that failed took its newest checkpoint with it

**Showed**, by reading. Flushes skip versions and pause for up to a minute, and a large one takes minutes. A job that ended for an abort, a crash loop or a lack of room exited at once, also in the midst of a flush. The next run repeated all work since the version on disk.

**Fix.** A host does not act on the job's result until the newest confirmed version is on disk, its flush has failed, or the store has moved no bytes for 30 s (`agent/job/last_flush.hpp`). Evictions go on meanwhile. SIGINT skips it.

**Rejected.** Waiting just before the agent exits. By then nodes leave one by one without being evicted, and a flush needs every node of the view.

**Open.** Without `--checkpoint-dir` nothing is written: a resume needs that folder's record of the run from its start. Nodes that have lost their majority wrote nothing either, [until later](../salvage.md).

**Test.** `test_a_job_that_has_to_end_first_writes_its_newest_checkpoint`.
