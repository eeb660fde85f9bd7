# With Slurm's default plug-in, `--signal` reached no rank

**Found by.** A model, testing as a user would.

**Showed.** `--signal=USR1@300` did nothing, and the program ran into its limit.

**Cause.** `proctrack/cgroup` signals only a step's task. That is the launch proxy, which blocked the signal. All tests used `proctrack/linuxproc`, which signals every process.

**Fix.** The proxy relays each signal that is meant for the program. An agent that has had it from Slurm too drops the relayed one.

**Cost.** The signal arrives a second late.

**Test.** `test_so_does_each_other_signal_that_slurm_may_warn_with` in `tests/jobs/launching/test_signals_for_ranks.py`, and `tests/jobs/in_guests/test_slurm_cgroups.py` with the real plug-in.
