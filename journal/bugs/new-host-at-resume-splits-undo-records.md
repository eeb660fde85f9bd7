# A new host at a resume took undo records of its own

**Showed.** A run with a folder on each host was resumed with another PATH and one new host. The loss of that host then ended the job, and an edited input passed a rollback.

**Found by.** A model, testing as a user would.

**Cause.** That host named its journal by its own variables, so the hosts seemed to share no working folder.

**Fix.** Each journal has a note of its run, and a new checkpoint folder [takes the journal whose run it could resume](../moved-runs.md#finding-the-run).

**Cost.** As for [the fresh start](new-login-starts-afresh-over-unfinished-run.md).

**Test.** `test_a_new_host_shares_the_undo_records_but_another_task_does_not`.
