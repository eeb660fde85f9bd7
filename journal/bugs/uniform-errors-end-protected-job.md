# `mpi_error_uniform` ended a protected job

**Showed.** The first collective ended the job for a call of `MPIX_Comm_agree`, which the program never made.

**Found by.** The outside check of 3982b716, by reading (model-run).

**Cause.** That key adds an agreement, and the agents refuse those under `--protect`.

**Fix.** A protected rank sees no fault, so a plain reduction does the same there.

**Test.** `test_a_protected_job_may_ask_for_uniform_errors` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.
