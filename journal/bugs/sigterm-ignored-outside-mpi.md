# SIGTERM was ignored while a rank was outside MPI

**Showed.** With `--checkpoint-dir`, a job that was before `MPI_Init` or after `MPI_Finalize` ran on for as long as that lasted.

**Found by** a tester of the operator's tools.

**Cause.** The 40 s of patience counted only while tries at a checkpoint failed, and there none begins. And a launcher passed the signal on as a request that could be refused.

**Fix.** They also count while no try can begin, and a launcher's SIGTERM is one like any other.

**Test.** `test_sigterm_ends_a_job_that_is_outside_mpi_for_long` in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** A step after `MPI_Finalize` that needs over 40 s more is cut short, and repeated from the last checkpoint.

Reproducers: sigterm-ignored-outside-mpi
