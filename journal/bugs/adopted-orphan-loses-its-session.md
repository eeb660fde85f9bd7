# After a rollback, an adopted orphan was in its adopter's session

**Showed.** `pgrep -s` no longer found it. The reproducer is `adopted-orphan-loses-its-session`.

**Found by.** A reading of the code before 0.3.0 (model-run).

**Cause.** A restore had each parent fork its own children, and only a fork gives a session.

**Fix.** The session's leader, or a stand-in for it, forks the orphan and leaves it. Its parent is a subreaper by then, and adopts it again.

**Test.** `test_an_adopted_orphan_keeps_its_parent_and_its_session` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** None.

**Left.** A family with two such adopters, or with another orphan that the agent has adopted, is restored as before.
