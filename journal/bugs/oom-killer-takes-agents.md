# A peak of memory killed agents, and lost the checkpoint

**Showed.** All ranks reached a peak together, and memory ran out on three hosts. Each agent held 193 MiB and its largest rank 36, so the agents were chosen. The checkpoint went with them.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The kernel kills the process with the most resident memory, and an agent maps two versions of all its node's ranks. Nothing set `oom_score_adj`.

**Fix.** The tracer gives a protected rank a score of 1000 while it is stopped at its `exec`, so wrappers, workers and restored processes all inherit it. A rank of `recovery.h` gets it when it opens the store. It cannot be set before the `exec`: the child shares the agent's memory until then, and the kernel would give the agent the same score.

**Test.** `tests/jobs/checkpoints/test_oom_killer.py`.

**Cost.** When a whole host runs out of memory, these ranks die before other users' processes, whatever their sizes.

Reproducers: oom-killer-takes-agents
