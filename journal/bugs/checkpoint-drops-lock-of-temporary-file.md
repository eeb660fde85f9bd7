# Each checkpoint released the record locks on a file without a name

**Showed.** A rank held `lockf` on a `tmpfile()`. After a checkpoint its worker got the lock too, and an update was lost. The reproducer is `checkpoint-drops-lock-of-temporary-file`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The save opened the file again to copy it, and closed that descriptor. Closing any descriptor of a file releases the process's record locks on it.

**Fix.** The save reads through the program's own descriptor. If that cannot read, a thread with its own table of descriptors opens the file.

**Test.** `test_locks_on_files_without_a_name_and_on_pipes_stay_held` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** One short thread for each nameless file that is open only for writing.
