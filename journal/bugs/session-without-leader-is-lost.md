# A rollback lost a session whose leader had exited

**Showed.** A wrapper ran `setsid sh -c 'monitor &'`, and later `pgrep -s SESSION`. After a rollback that found nothing.

**Found by.** An attack on [the same fix for groups](group-without-leader-is-lost.md).

**Cause.** Only a living leader made its session anew. And `/proc` showed old pids only for living processes.

**Fix.** A process stands in for the leader: it makes the session, forks the session's orphans, and ends. It is reaped once all have joined its group.
`/proc` shows its old pid as their session and group.

**Test.** `test_a_session_whose_leader_has_ended_comes_back` in `tests/jobs/protected_processes/test_protect_wrappers.py`, which fails on the old code.

**Cost.** One more fork in a restore, for each such session.

**Left.** A process whose parent is in another session, as under a wrapper that adopts orphans, still comes back in its parent's ([since fixed](adopted-orphan-loses-its-session.md)). No fix was tried for that.

Reproducers: session-without-leader-is-lost
