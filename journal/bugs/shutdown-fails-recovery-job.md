# An orderly shutdown of one host failed a job of recovery.h

**Showed.** SIGTERM reached sshd and the ranks along with the node. The job went on to its end, and `mpiexec` exited with 1 for lost output.

**Found by.** A model, testing as a user would.

**Cause.** The node now stays to hand its part of the checkpoint over. Meanwhile it took the replacements of its own ranks, whose output had no way out. It also flushed once its ranks had gone, and noted a gap though all their lines had arrived. Mending the first alone left the status at 1.

**Fix.** A node with notice refuses new processes, but as a last resort. It notes no gap for ranks that were killed after the notice.

**Cost.** Lines that such ranks print between the closing of the login and their death are lost without a word, as in a crash.

**Test.** `test_an_orderly_shutdown_fails_no_job_that_repairs_itself`, in `tests/jobs/launching/test_protect_spot_pool.py`.
