# Thousands of old files on its first host end a moved rank's glob

**Showed.** The user had 5,000 old files there. The moved rank globbed only for its own, and the job ended with 1. It had worked on bc7f3ddb.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** [A listing that is known to be short ends the job](moved-rank-misses-staged-files-beyond-512.md). A listing does not show which names a glob is after.

**Fix.** The survey has all entries of a folder, up to 16,384 and whoever owns them, so the listing is whole.

**Test.** `test_a_guest_lists_all_of_a_crowded_folder`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Left.** Beyond that the job still ends, since every checkpoint has to hold the entries: [`leftovers-on-first-host-end-moved-glob`](../../tests/known_bugs/hosts/leftovers-on-first-host-end-moved-glob), which is expected to fail.
