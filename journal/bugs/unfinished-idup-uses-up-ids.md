# An unfinished `MPI_Comm_idup` used up the context ids

**Showed.** While a rank had an `MPI_Comm_idup` open, no id of a communicator that it made and freed was used again. In the end a creation
failed for "too many communicators".

**Cause.** An id is returned only once it cannot be on its way to a member. The agent took any older creation of that member for one
that might still deliver it.

**Fix.** A process gets an id once. So when one creation delivers it, the agent rules it out for the process's others
(`protocol/context_ids/tracker.hpp`). An id whose creation failed before it reached the process still waits for them.

**Test.** `ContextIdTracker.AnUnfinishedCreationHoldsUpNoIdThatAnotherHasDelivered`.

**Cost.** None.

Reproducers: none; it was found by reading.
