# A rank's own links and exchanged folders had no owner

**Showed.** Renaming a carried link ended the job, and so did a loss after `RENAME_EXCHANGE`.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A cut forgot the owners of all but regular files, and a rename moved owners in one direction only.

**Fix.** Every kind of entry has owners, and an exchange moves them both ways.

**Test.** `test_a_rank_goes_on_with_any_entry_of_its_own`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: guest-is-refused-its-own-link, exchanged-local-folder-is-not-carried
