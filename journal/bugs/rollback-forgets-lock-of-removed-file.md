# A rollback forgot every lock on a file without a name

**Showed.** A rank held `flock` on a removed file at the checkpoint. After a rollback its worker got the lock at once. The reproducer is `rollback-forgets-lock-of-removed-file`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Locks were saved only for named files. Descriptors of a pipe that had been opened apart also came back as one description, and so with one `flock`.

**Fix.** Every kind of descriptor has its locks saved and taken again. `kcmp` tells a pipe's descriptions apart.

**Test.** `test_locks_on_files_without_a_name_and_on_pipes_stay_held` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** A checkpoint reads `fdinfo` for each pipe and socket too.
