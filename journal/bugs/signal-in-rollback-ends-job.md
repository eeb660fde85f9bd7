# A fault during a restore was blamed on the program

**Showed** SIGBUS to a wrapped program during a rollback ended the job. So did every restore of a program that loads MPI in a second thread.

**Found by.** The review of b32fbab.

**Cause** The agent learnt which process was the program only when it attached, and until then took the script's status for the program's own. And a restore began in whichever thread loaded the library.

**Fix** The restorer reports the program's pid as soon as it exists, and the script stays parked until the rank goes on. A restore begins before any code of the program.

**Test** `test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper` and `test_what_a_program_does_before_it_loads_mpi_happens_once` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** One more message from a restored rank to its agent.

Reproducers: signal-in-rollback-ends-job, mpi-loaded-by-another-thread
