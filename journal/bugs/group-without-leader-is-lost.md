# A rollback lost a process group whose leader had exited

**Showed.** A wrapper ran `setsid sh -c 'monitor &'`, and later `kill -- -GROUP`. After a rollback the kill failed, and under `set
-e` so did the job.

**Found by.** A tester of the clients.

**Cause.** A restored process joined its group only if the leader was restored too.

**Fix.** The checkpoint lists such a leader as a member that has ended, so its pid is translated like any other. The group's first
member makes the group anew with a child that exits at once.

**Test.** `test_a_group_whose_leader_has_gone_comes_back` in `tests/jobs/protected_processes/test_protect_wrappers.py`, which fails on the old code.

**Cost.** None. A session whose leader has gone was [mended later](session-without-leader-is-lost.md).

Reproducers: group-without-leader-is-lost
