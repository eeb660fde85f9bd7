# A listing turns off the guard of staged files

**Showed.** After `ls /tmp`, a moved rank's `test -f /tmp/finished` saw an old file that only the spare had. It skipped its work, and the job ended with 0.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** `OwnViews::misleads` excuses each entry of a listed folder, for all ranks of the host, until the next restore.

**Fix.** Only the looks of the listing process and its descendants are excused. [Those still see the new host's files](guest-lists-its-new-hosts-leftovers.md).

**Test.** `test_a_listing_does_not_excuse_another_processes_look` and the next, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** `ls | xargs stat` of files that differ between the hosts ends a moved job.

Reproducers: listing-turns-off-the-guard-of-staged-files
