# Waits for a process had no report and no end

**Showed.** A first rank that blocked before `MPI_Init`, a core dump to a frozen disk, and a rank's child that the kernel held were each waited for in
silence, for ever.

**Found by.** The review of b32fbab.

**Cause.** A first rank was not expected to call `MPI_Init`, since the program might not use MPI. A dump was never hurried. Only the agent's own
children had a limit on their exit.

**Fix.** Once any rank has called `MPI_Init`, all are awaited, for as long as they compute and `--outage-timeout` more. Each second the agent looks in
`/proc` for a dump, so that one behind the program's own signal handler is seen too, and kills it if it has not grown for that timeout. Whatever then
stays in the kernel makes its node leave, and the others go on.

**Test.** `tests/jobs/faults/test_long_waits.py`.

**Cost.** Availability: a rank that sleeps for `--outage-timeout` before `MPI_Init` fails its start, unless `--stall-timeout` is `never`. The agent
reads one file of `/proc` for each rank each second.

Reproducers: first-rank-stall-is-silent, stalled-core-dump-hangs-restart
