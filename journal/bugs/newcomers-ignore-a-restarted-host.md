# Newcomers ignored a host that restarted without `--join`

**Showed.** Once all first nodes were gone, it waited until `--start-timeout`, and was not told that the job was running.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Only a node that had formed the job answered hellos.

**Fix.** A newcomer answers them too.

**Test.** `test_newcomers_tell_a_restarted_host_that_the_job_runs_without_it`, in `tests/jobs/faults/test_joining.py`.

**Cost.** None.

Reproducers: newcomers-ignore-a-restarted-host
