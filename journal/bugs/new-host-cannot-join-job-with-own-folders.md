# A new host could not join a job with a checkpoint folder on each host

**Showed.** It left at once, saying that its working folder was another. That took a standard input over ssh, or a shell with other variables.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** A host with an empty folder named the undo records by what it had inherited, and a joiner left the input out.

**Fix.** The members tell a joiner the name, and it puts that into its folder. One that the launcher starts counts the input, as the first hosts do.

**Test.** `test_a_wiped_host_that_joins_from_another_shell_uses_the_jobs_undo_records`, in `tests/jobs/protected_runs/test_protect_newcomers.py`.

**Cost.** One more field in the answer to a joiner.

Reproducers: new-host-cannot-join-job-with-own-folders
