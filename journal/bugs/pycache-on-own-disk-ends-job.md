# One `.pyc` on a host's own disk made its loss end the job

**Showed.** "A lost node held the only copy".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** Caches, which are exempt from comparison, had no owner, and so were not carried.

**Fix.** They have owners, and are carried.

**Test.** `test_a_rank_goes_on_with_any_entry_of_its_own`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** Checkpoints hold them.

Reproducers: pycache-on-own-disk-ends-job
