# A program that had outlived its wrapper was killed before `MPI_Init`, with status 0

**Showed.** With `mpiexec setsid ./model`, if every model got `SIGKILL` before `MPI_Init`, as for want of memory, the job said nothing and exited with 0.

**Found by** the author of [the fix for such programs](program-outlives-its-wrapper.md), who left it open.

**Cause.** Only a crash of an orphan counted, since a script may kill its own helper.

**Fix.** When the node's last wrapper has exited, the agent notes which orphans have been killed already. No script is left to kill the others, so a `SIGKILL` of one counts as a crash does.

A tester of recent fixes found the same of a program that exits with an error. That now counts too.

**Test.** `test_so_does_its_error`, `test_so_does_a_kill_once_its_wrapper_has_gone` and the test after it, in `tests/jobs/launching/test_orphans.py`.

**Cost.** A job that never calls `MPI_Init` fails if a background command that nobody waits for fails, or if one leftover kills another with `SIGKILL`.

**Left.** A kill that comes while a wrapper still runs is that wrapper's to report.

Reproducers: orphan-killed-before-init-exits-0, orphan-error-before-init-exits-0
