# A rank saw its own stop when mpiexec was paused

**Showed.** `mpiexec` and its agents were stopped for 6 s, as by Ctrl-Z, and the ranks were not. A blocked write to a pipe returned short in each rank.
A tester of the fix that introduced leases found it.

**Cause.** With the supervisor stopped, a rank whose lease lapsed sent `SIGSTOP` to its own group. Only a tracer can hide a stop.

**Fix.** The rank first wakes a stopped supervisor, which holds the node's processes by ptrace and then stops itself again ([leases](../leases.md)).

**Test.** `test_leases.py`, with a wrapper that has job control.

**Cost.** A stopped `mpiexec` runs for a few milliseconds, which its shell may report. The board's layout changed.

**Left.** A supervisor that a debugger or a freezer holds cannot be woken. The rank then still stops itself, which shows.

Reproducers: rank-sees-its-own-stop
