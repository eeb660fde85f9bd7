# A signal from another rank was lost in a rollback

**Showed.** One rank sent another `SIGHUP`, which that kept blocked. After a rollback it no longer waited, and the job exited with 0 and another result.

**Found by.** A tester of the change that dropped an outsider's waiting request to end.

**Cause.** A process that is saved knows only its own relatives, and took any other sender for an outsider.

**Fix.** The tracer names a sender that belongs to another rank of the node (`Families::vouch_for`), and the restored process gives the signal that sender again.

**Test.** `test_a_signal_from_another_rank_goes_on_waiting` in `tests/jobs/protected_processes/test_protect_memories.py`.

**Cost.** None.

Reproducers: peer-ranks-waiting-signal-is-lost
