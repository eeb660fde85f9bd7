# `--readmit` brought back hosts whose notice was still running

**Showed.** SIGTERM to all of a user's processes closed the ssh logins of three hosts of five. They handed over and left, were brought in again seconds later, and took the only checkpoint with them when they went off.

**Found by.** A model, testing as a user would.

**Cause.** The launcher learnt of a notice only from the host's last report, which cannot come once the login has closed.

**Fix.** The proxy tells of SIGTERM at once, and records it with the host's boot until the launcher has heard. A login in that boot ends at once. See [the table of hosts](../table-of-hosts.md).

**Cost.** A login every 4 s while the notice runs, as before. If the launcher is killed in that time, a symbolic link stays in the host's `$TMPDIR`.

**Test.** `test_only_a_restart_ends_a_notice`, in `tests/jobs/launching/test_protect_spot_pool.py`.
