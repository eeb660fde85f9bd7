# One socket name of another user hid a job from its owner

**Showed.** `tocsin checkpoint --job ID` said that no such job answered. The reproducer is `other-users-socket-hides-job-from-its-owner`.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** Names were used to choose among jobs before anybody had checked whose sockets they were.

**Fix.** A name counts only if this user listens there. The kernel tells that when a connection is queued, or else by `sock_diag`, so a frozen job still counts.

**Test.** `test_another_users_sockets_do_not_hide_a_job_from_its_owner` in `tests/jobs/launching/test_other_users.py`.

**Cost.** One more connection to each of the job's agents on the machine, for each `tocsin` command.

**Left.** Before Linux 5.3 `sock_diag` names no owner, so there a listener that keeps its own queue full still hides a job.
