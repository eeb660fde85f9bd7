# A moved rank's `chmod -R` failed

**Showed.** It listed a file that only its first host had, and got `ENOENT` for it. It had worked on a61e0e5b.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Listings show such a file, and only `stat`, `access` and `unlink` answered for it.

**Fix.** `chmod` and `chown` change the node's note of the file, which is what `stat` shows and what a checkpoint holds.
To make a sparse file for the call was not built: one that outlived the job would pass for the input.

**Test.** `test_a_guest_sets_the_mode_and_group_of_a_tree_with_missing_files`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** The file on the first host gets the mode only [if the rank returns there](guests-chmod-is-lost-on-first-host.md).

Reproducers: chmod-of-listed-missing-file-ends-moved-job
