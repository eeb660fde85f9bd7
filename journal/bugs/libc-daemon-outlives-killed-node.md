# A daemon made by `daemon` outlived its node

**Showed.** It lived on after `mpiexec` and its agent had been killed together. The reproducer is `libc-daemon-outlives-killed-node`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The C library's own `setsid` is not seen, so its group gets [no guard](daemon-outlives-killed-node.md). A stand-in for `daemon` was taken out, since a program's library may use that name.

**Fix.** The stand-in is back, in a form that [gets only the calls that were linked to the C library's](library-own-getrandom-gives-random-results.md).

**Test.** `test_a_daemon_dies_with_its_agent_and_mpiexec` in `tests/jobs/launching/test_orphans.py`.
