# After a move, new commands had another monotonic clock than their rank

**Showed.** A rank was resumed on a host with another uptime. It gave a new `spawn` pool a deadline a minute away, which was a day past for the worker. The reproducer is `new-worker-has-another-monotonic-clock`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The clocks' shift was a variable of the restored process, which `execve` dropped. Each member of a family also computed its own.

**Fix.** A family has one shift. The tracer writes it into the vDSO of each program that the family executes, and shifts that program's deadlines, and `/proc/uptime`. See [the design](../known-ids.md).

**Test.** `test_commands_share_their_ranks_clock_on_a_host_with_another_uptime` in `tests/jobs/protected_processes/test_protect_identities.py`.

**Cost.** On such a host, about 35 more calls by the tracer for each `execve`, and a second stop for each wait until a monotonic deadline.

**Left.** A process that `MPI_Comm_spawn` starts after the move has the host's clock, and so has `btime` in `/proc/stat`.
