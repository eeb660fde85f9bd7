# `MPI_Pready` after a failure ended the job

**Showed.** Once a wait had reported a revoke, marking a remaining partition raised `MPI_ERR_REQUEST`, on a handler that is fatal by default. A thread cannot know that another has seen the failure.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** The failed request had become inactive.

**Fix.** A request whose last run has failed still takes the partitions of that run.

**Test.** `a_partition_may_follow_the_failure` in `tests/programs/mpi4_calls.cpp`.

**Cost.** None.
