# A program cannot join once its wrapper has closed its descriptors and exited

**Showed.** A Python wrapper had started it by `Popen`, and `MPI_Init` was refused its channel. The reproducer is `orphan-without-descriptors-is-refused`.

**Found by.** The author of [an earlier fix](program-outlives-its-wrapper.md), who left it open.

**Cause.** The agent gives a channel only to a descendant of the wrapper.

**Tried.** To know the orphan by its process group was not enough. The agent closes its copy of the channel when the wrapper exits, since the channel's end is how it learns that the rank is over.

**Fix.** The agent keeps its copy while the wrapper's process group has members, or an orphan in a session of its own has that channel's name in its environment. An orphan gets the channel that its environment names.

**Test.** `test_it_joins_though_its_descriptors_were_closed` in `tests/jobs/launching/test_orphans.py`.

**Cost.** A wrapper that exits with 0 without having run the program, and leaves a monitor with closed descriptors, is reported 10 s later, as one with open descriptors is.
