# A guest that left removed the user's link from the heir's disk

**Showed.** The heir had a link just like one that the guest had made. It went when the guest moved on.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The restore let the link stand for the carried one, and the next cut counted it as the job's.

**Fix.** The note says that the entry is borrowed, and has the checksum of its contents. If that still holds, the entry stays. Links and pipes that may not be the job's are now set aside, as files are.

**Test.** `test_a_guest_leaves_behind_what_had_stood_for_its_own_entry`, in `tests/jobs/protected_runs/test_protect_others_entries.py`.

**Cost.** None.

Reproducers: departing-guest-removes-users-link
