# A rollback lost a command in the background

**Showed** What a rank had started by `system("plot &")` was killed by a rollback and never ran again. The job exited with 0, without its file.

**Found by.** The review of b32fbab.

**Cause** A checkpoint waited for the rank's children, and that command was no longer one.

**Fix** The tracer knows which rank each process descends from, and [all are saved with it](../wrappers.md).

**Test** `test_a_command_that_a_rank_has_left_in_the_background_goes_on` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** That of [saving wrappers](failed-rollback-destroys-outputs.md).

Reproducers: background-command-lost
