# A pause of the machine made a rank stop itself

**Showed.** `mpiexec` and its agents were stopped, and the ranks were paused across the end of the lease. Each then sent `SIGSTOP` to its group, and a wrapper with `set -m` took it for ended.

**Found by.** A failure of `test_leases.py` on a busy machine (model-run).

**Cause.** The supervisor's 200 ms were counted from the end of the lease. After the pause they were over, before the rank had even woken the supervisor.

**Fix.** They are now a sum of the intervals in which the rank has run and asked.

**Test.** `test_a_stop_is_not_seen_though_mpiexec_is_stopped_with_its_agents`, whose second case is no longer expected to fail.

**Cost.** A rank that thaws while a debugger or a freezer still holds its supervisor runs for 200 ms before it stops itself. [The gate](thawed-rank-writes-first.md) holds its writes meanwhile, but [not its stores through a mapping](thawed-rank-writes-past-the-gate.md).
