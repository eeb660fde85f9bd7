# A listing hid an input that was staged after the job's start

**Showed.** It was on every host. After a resume on another host, a rank's glob silently missed it.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** Staged files were hidden on the word of the first host's survey, which was older than the file.

**Fix.** Staged files are no longer hidden. The check at their open decides.

**Test.** `test_a_guest_may_list_and_measure_what_was_staged_otherwise`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** A guest's listing shows an earlier run's leftovers again.

Reproducers: listing-hides-input-staged-after-the-start
