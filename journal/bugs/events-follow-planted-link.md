# `--events` followed another user's link

**Showed.** With the log in a folder that others can write to, a link under its name made `mpiexec` empty the link's target.

**Found by.** A tester of the fix for [output-dir-follows-planted-link](output-dir-follows-planted-link.md).

**Cause.** That fix covered only the copies of the output.

**Fix.** The log is opened in the same way, and such a link is refused.

**Test.** `test_a_link_that_another_user_has_planted_gets_no_events` in `tests/jobs/launching/test_other_users.py`.

**Cost.** A path through another user's link must be given as the real one.

Reproducers: none
