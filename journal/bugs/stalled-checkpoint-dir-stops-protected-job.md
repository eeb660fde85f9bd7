# A stalled `--checkpoint-dir` stopped a protected job, and SIGINT with it

**Showed.** A job that wrote no file there stood still for as long as the folder's server did. After SIGINT every node stayed until the server was back.

**Found by.** The review of b32fbab.

**Cause.** After each checkpoint the tracer's one thread listed every journal, to remove old records, and ranks need that thread even to print. Killed ranks
cannot be reaped until their tracer has seen them go, the agent waited for that, and `mpiexec` then looked into the folder.

**Fix.** Old records are removed on a thread of their own, which only a rollback and the job's end wait for. An `open` checks the fence of its own file's
journal, not the home's. After a signal has ended the job, an agent waits 2 s for its processes and 2 s for its tracer, and `mpiexec` looks into the folder
only after a success.

**Test.** `tests/jobs/protected_jobs/test_protect_stalls.py`.

**Cost.** An interrupted job whose tracer is busy for over 4 s may leave its undo folder. A job's first write to each file system still waits for the
checkpoint folder, which has to list its journal.

Reproducers: stalled-checkpoint-dir-stops-protected-job, sigint-ignored-while-disk-stalls-tracer
