# A freed receive hung the end of a program that uses sessions

**Showed.** A program freed a receive that nothing matches, which MPI forbids, and called `MPI_Finalize` while a session was open. It hung, where 0.3.0 ends.
So did `MPI_Session_finalize`, a freed send that nobody receives, and `MPI_Comm_disconnect` after a death.

**Found by.** An earlier check (model-run).

**Cause.** Since [an earlier fix](finalize-with-session-leaves-send-unsent.md) these calls wait for every freed request, even once no process could match it.

**Fix.** A process that waits there asks the request's possible partners to say when they have finished with the communicator (`LastMessages`). The answer travels behind their earlier messages.
What is still unmatched then is cancelled. This replaces the collective that [`MPI_Comm_disconnect` used](disconnect-hangs-on-freed-listener.md).

**Then.** The outside check of a61e0e5b, on these fixes (model-run), still got a hang. A peer that lacks the communicator and is creating one could not tell whether that was the same, unless it was among the last 256 that it had freed.
The question now says if no member got the communicator before all had it, which holds for duplicates, splits and those from a group (`a_session_ends_after_many_frees`). For others, as from a shrink, the 256 still decide.

**Not taken.** A collective, since ranks need not have the same sessions. Cancelling at once loses a message that is on its way.

**Test.** `test_the_end_of_a_session_cancels_only_what_nothing_matches` and `test_disconnect_cancels_what_nothing_matches_after_a_death_too` in `tests/jobs/mpi/test_freed_requests.py`.

**Cost.** Two short messages for each peer that is waited for, and one store when a communicator is freed. A disconnect has one reduction less. A peer answers only from within an MPI call, or at its exit.

Reproducers: finalize-with-session-hangs-on-freed-receive, session-end-hangs-after-many-frees
