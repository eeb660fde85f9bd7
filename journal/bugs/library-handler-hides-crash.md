# A crash gave status 0 once any error handler had been set

**Showed.** A rank of a program that uses parallel HDF5 crashed while it wrote, and the job exited with 0 and no message. So did a
job with `recovery.h` whose rank 0 was killed after `MPI_Finalize`.

**Found by.** The review of b32fbab.

**Cause.** One flag for the whole attempt, set by the first `MPI_ERRORS_RETURN` on any communicator, excused every death.

**Fix.** Each death is accounted for. A rank lists, in `MPI_Finalize`, the deaths that its calls reported, and the agent itself
sees those that agreements report (`agent/job/death_ledger.hpp`). The hosts add the deaths and the tellings that they know to
their last votes, so that all reach one verdict however late a notice is (`protocol/recovery/death_notes.hpp`). A death that
nobody was told of is a crash: it fails the job, or spends a restart.

**Test.** tests/jobs/faults/test_untold_deaths.py, and the history checker's `no untold death`. Four tests expected the old status: see
changed-tests.md.

**Cost.** A job that exited with 0 after a death in or after `MPI_Finalize`, or after the loss of a node at that time, now fails
or restarts. A death costs one more flood, 200 ms later. The last votes have a note for each death, which changes the agents'
protocol.
Spawned processes that had disconnected still waited in `MPI_Finalize` until the job ended. Nobody can be told of a death there, so a job that had spawned such workers failed if their node was lost later, until [they could leave](disconnected-children-never-exit.md).

Reproducers: library-handler-hides-crash, crash-after-last-recover-exits-0
