# A program whose wrapper exited first was killed, and the job exited with 0

**Showed.** With `mpiexec setsid ./model`, or `./model &` in a script, the job gave status 0 and no message, though the program never got through `MPI_Finalize`, or was cut off
after it as it wrote its results. A tester of the recent fixes found it, as a kill that went unreported.

**Cause.** The end of the agent's child was taken for the end of the rank. Before `MPI_Init` the agent closed the channel, as for a program that never uses MPI. Later it killed the program,
and kept the wrapper's status.

**Fix.** If a wrapper exits with 0, the agent adopts the program, whose own status then counts (`agent/children/process.hpp`). Before `MPI_Init`, the rank stays open while anything holds its channel.
What does so is treated as a leftover until it calls `MPI_Init`, so a monitor still ends. A wrapper that fails or is killed still takes its program with it.

A tester of that fix found that, once an inner wrapper had been adopted, a protected job overlooked the deaths that its tracer reported. Those name the first process, not the heir.

If every such program crashed before `MPI_Init`, the job still exited with 0. The crash of an orphan now fails a job in which the ranks end without that call.
So, since [a later fix](orphan-killed-before-init-exits-0.md), do a kill and an error.

**Test.** `test_orphans.py`.

**Cost.** A wrapper that exits with 0 without having run the program, and leaves a monitor, is reported 10 s later than it was.

**Left.** A program whose descriptors were closed was [fixed later](orphan-without-descriptors-is-refused.md).
Reproducers: orphaned-program-hides-late-kill, adopted-wrapper-hides-protected-kill, orphan-crash-before-init-exits-0
