# A guest that left took away the input that was staged on the heir

**Showed.** The guest had touched its own copy. Once it had moved on, the heir's rank got ENOENT for the heir's copy.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The restore let the heir's file stand for the carried one, and the next cut counted it as the job's.

**Fix.** As for [a link](departing-guest-removes-users-link.md). If the guest has changed the bytes, the file stays too, and the job ends if it goes on with it.

**Test.** `test_a_guest_leaves_behind_what_had_stood_for_its_own_entry`, in `tests/jobs/protected_runs/test_protect_others_entries.py`.

**Cost.** Such a file is read once more when the guest comes, and once when it leaves.

Reproducers: departing-guest-takes-heirs-staged-input
