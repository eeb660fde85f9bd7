# A daemon outlives a killed node

**Showed.** A wrapper had begun a daemon, which lived on after `mpiexec` and its agent were killed together.

**Found by.** An earlier check (model-run).

**Cause.** The kernel kills the rank's process group, which the daemon has left.

**Fix.** The preloaded library tells the agent when a process founds a process group. The agent arms a `KillGuard` for it, as for a rank's own.

**Test.** `test_a_daemon_dies_with_its_agent_and_mpiexec` in `tests/jobs/launching/test_orphans.py`. The reproducer is `daemon-outlives-killed-node`.

**Cost.** Without `--protect`, one socket in each agent, and a datagram and two descriptors for each such group.

**Left.** A daemon that is linked statically, gets its group from `posix_spawn`, or has only just begun.
