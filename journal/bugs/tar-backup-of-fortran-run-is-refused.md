# A backup by plain `tar` of a stopped Fortran run was refused

**Showed.** Somebody else was said to have replaced an output whose bytes were the same. The reproducer is `tar-backup-of-fortran-run-is-refused`.

**Found by.** The outside check of 3982b716, on files (model-run).

**Cause.** An output that is open for reading too, as by every plain `OPEN`, also counted as an input. That needed its old handle, or its time to the nanosecond.

**Fix.** At a resume such a file is left to the checks of outputs, which compare its bytes.

**Test.** `test_a_copy_will_do_for_an_output_that_is_open_for_reading_too` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
