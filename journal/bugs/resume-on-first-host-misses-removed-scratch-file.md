# A rank that resumed on its first host again was refused its own scratch file

**Showed.** It ran on hosts A, B and A. On B it removed or rewrote a file that it had made on A. Back on A, an open of that name ended the job with "has gone since the checkpoint" or "has been changed".

**Found by.** The outside check of bc7f3ddb, on clients (model-run).

**Cause.** In the second run, A removed its outdated copy, and then noted that another host's output had gone. Each checkpoint passed that note on, and nothing that happened on B's disk voided it.

**Fix.** A host keeps no such note about a file that a restore has taken off its disk.

**Test.** `test_a_rank_that_resumes_on_its_first_host_again_may_make_what_it_has_removed_elsewhere`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: resume-on-first-host-misses-removed-scratch-file
