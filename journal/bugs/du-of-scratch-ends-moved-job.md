# `du` of `$TMPDIR` ended a job after a move

**Showed.** A prolog's log had another size on the new host.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** Every `stat` of such a file counted as [misleading](../own-views.md).

**Fix.** One does not count if the file is there, and the job has listed its folder.

**Test.** `test_a_guest_may_list_and_measure_what_was_staged_otherwise`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** None.

Reproducers: du-of-scratch-ends-moved-job
