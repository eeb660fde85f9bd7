# A moved rank lost a folder of a crowded `/tmp`

**Showed.** Its `cd` failed, though its heir had a folder of that name.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** The survey had skipped the crowded folder, and what it had not seen counted as absent.

**Fix.** A folder is hidden from a guest only if its first host is known to have lacked it.

**Test.** `test_a_guest_keeps_a_folder_that_its_crowded_first_host_may_have_had`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** None.

Reproducers: moved-rank-loses-folder-of-crowded-tmp
