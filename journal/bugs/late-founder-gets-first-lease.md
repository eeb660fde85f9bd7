# A node that was frozen as the job formed overwrote its results

**Showed.** A node had arrived, and was frozen before the last one did. The job started, evicted it, and ended. When the node woke it read the queued start, ran its ranks, and their wrapper overwrote the results.

**Found by.** A model, while it wrote down what each lease rests on. The test then showed it on real processes.

**Cause.** Every node began with a lease, dated from its own start, which nobody had granted.

**Fix.** All members grant the founders a lease at their own start, and a founder dates it from the start of its `mpiexec`, which is earlier. A node that joins gets no such lease.

**Cost.** If a job takes over 3.4 s to form, the ranks of its first nodes wait for a real lease: up to 1 s in a small job, and one roll call in a large one.

**Test.** `test_a_node_that_was_frozen_as_the_job_formed_gets_no_first_lease`.
