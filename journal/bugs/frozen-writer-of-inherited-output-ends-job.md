# A frozen node ended a job that locked an inherited output

**Showed.** With `3>>table`, the file had to be replaced by a copy, and a process "outside the job" had it open. That was `mpiexec`.

**Found by.** A model, testing as a user would.

**Cause.** The search for other writers counted every process that is not traced.

**Fix.** It passes over the descriptors that the job's own `mpiexec` and agents only hand on. A shell that keeps the file open still counts, since it would be stranded.

**Test.** `test_only_the_runtimes_own_descriptor_lets_a_frozen_nodes_output_be_replaced`.
