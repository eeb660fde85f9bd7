# A short pause of the machine made ranks stop themselves

**Showed.** While `mpiexec` and its agents were stopped, the whole machine stalled for 0.9 s, just as the lease ended. Each rank then sent itself SIGSTOP, which its wrapper took for its end.

**Cause.** A rank first wakes the supervisor, which can hold it unseen, and gives that 200 ms from the lease's end. A rank that woke later than that gave it no turn at all.

**Tried.** Counting the turn in the rank's own checks as well cures this. But a rank that thaws first then wakes the supervisor just as the user's SIGCONT arrives,
and the supervisor stops itself again, for good. The fenced node never exits.

**Open.** A cure must first have a fenced agent continue its supervisor.

**Test.** `test_a_stop_is_not_seen_though_mpiexec_is_stopped_with_its_agents`, with the ranks paused, is expected to fail.
