# A wrapper's second run never reached the program

**Showed** `mkdir out && model` ended or hung the job at its first rollback. So did a Python program that made a folder before it loaded MPI.

**Found by.** The review of b32fbab.

**Cause** A process was held for its image only when it loaded the MPI library, and all before that ran again.

**Fix** The agent starts a restorer of its own in place of the job's command ([more](../wrappers.md)).

**Test** `test_the_processes_around_a_program_go_back_with_it` and `test_what_a_program_does_before_it_loads_mpi_happens_once` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** That of [saving wrappers](failed-rollback-destroys-outputs.md).

Reproducers: wrapper-fails-on-later-files, wrapper-exit-0-hangs-rollback, script-runs-again-before-mpi-loads
