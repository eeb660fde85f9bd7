# With --readmit, a job whose terminal had closed saved nothing at SIGTERM

**Showed.** `mpiexec` got SIGHUP, and the job ran on. All hosts then got SIGTERM, and took no checkpoint.

**Found by.** A model, testing as a user would.

**Cause.** The hosts withheld the checkpoint so that a launcher would print their unsent lines again, but there was no launcher.

**Fix.** At SIGHUP the launcher tells the hosts that it leaves. They then note the gap, and withhold nothing.

**Cost.** The launcher exits 200 ms later. One that is killed, or is cut off from a host just then, cannot tell it, and the work since the last checkpoint is then done again.

**Test.** `test_a_job_whose_terminal_has_closed_saves_at_sigterm`, in `tests/jobs/launching/test_protect_spot_pool.py`.
