# A wrapper hid a kill after `MPI_Finalize`

**Showed** A program was killed while it wrote its results, its script went on, and the job exited with 0.

**Found by.** The review of b32fbab.

**Cause** The agent looked for the program's status only when the script had ended, among the last 4,096 exits. And it took every SIGTERM for the script's own.

**Fix** The agent notes the program's status as soon as the tracer reports it, and kills the script if it was a signal. The tracer says whether a SIGTERM came from outside the job.

**Test** `test_a_wrapper_cannot_hide_a_kill_that_comes_after_mpi_finalize` and `test_a_wrapper_may_end_its_program_on_purpose` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** Under `--protect` a script no longer gets to handle its program's crash, even the last one, which ends the job.

Reproducers: late-kill-hidden-by-wrapper
