# Many `MPI_Comm_idup` at once took quadratic time and memory in the agent

**Showed.** 5,000 of them on three ranks took 7 to 9 s, and 10,000 over 30 s.

**Found by.** A model, testing as a user would.

**Cause.** Each delivered id was noted in every other open creation of its process, and a request to reclaim an id moved on from the oldest creation to the next as each ended.

**Fix.** Delivered ids are noted once for each process, and a request waits on the newest creation that blocks it. They now take 0.4 s and 1.2 s.

**Test.** `ContextIdTracker.ManyCreationsAtOnceTakeLinearMemory`.

**Cost.** None.

**Left.** A rank still visits each open collective or creation in each round of progress, and searches its receives in order. 20,000 `MPI_Iallreduce` at once take 1.1 s, and 10,000 tags in reverse 0.12 s.
