# A fix for a needless end let two kinds of other build through

**Showed.** After a link had moved, a job exited with 0 and a sum of two builds: if the plugin lay under `/usr/lib`, or if spawned workers repeated their tasks after a rollback.

**Found by** a tester who attacked [that fix](worker-with-fresh-plugin-ends-job.md), which caused both.

**Cause.** It spared every library of the system. And it looked for deaths only in the present attempt, which after a rollback has none.

**Fix.** Only the C library's own modules are spared. A worker that is spawned after a rollback or a restart is held to the files that are older than the job, so it may still
open what the job has made for it. `CodeRegistry::Role` has the cases.

**Test.** `test_a_worker_that_repeats_its_task_must_find_the_same_build` and the two tests after it, in `tests/jobs/same_code/test_same_code.py`.

**Cost.** One more flag in a report of code. After a fault, a worker that reaches a new plugin by a new link ends the job if it lacks an older plugin of the job's.

Reproducers: respawned-worker-mixes-builds, system-plugin-upgrade-mixes-builds
