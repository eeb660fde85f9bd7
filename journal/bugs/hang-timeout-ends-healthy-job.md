# `--hang-timeout` ended a program that worked on after its session

**Showed.** The status was 124. The reproducer is `hang-timeout-ends-healthy-job`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only `MPI_Finalize` ended the time that counts.

**Fix.** A process tells its agent when it has no session and no `MPI_Init` in effect, and is left out meanwhile.

**Test.** `test_so_does_one_that_sends_no_messages` in `tests/jobs/protected_jobs/test_protect_hang_timeout.py`.

**Cost.** None.
