# A run that had failed waited for ever for a host that could not help

**Showed.** A rollback was refused for a file that had gone. With one host away, `mpiexec` waited for it.

**Found by.** A model, testing as a user would.

**Cause.** Any stop during a rollback counted as one for want of hosts.

**Fix.** A stop says whether another host could cure its cause, and a refusal of the files that holds on every host says no.

**Cost.** None.

**Test.** `test_a_failure_that_no_host_could_cure_ends_the_run_though_one_is_away`, in `tests/jobs/launching/test_protect_spot_pool.py`.
