# A version returned after the job had gone back past it

**Showed.** The job went back to A, files included. A newer B became readable later, and was restored over A's files: status 0, with steps
missing from the output.

**Found by.** The review of b32fbab.

**Cause.** A search took the highest stamp that it could read. Nothing said that B had been given up.

**Fix.** A search takes only flushes that have a commit record or that the job knows to be committed. One that may leave such a version
behind first records a branch on every disk, which voids it for this job and all later ones. See [the design](../histories.md). An attack found that a run on old disks recorded its branch and was then refused,
which voided the newest checkpoint. The record now waits until every host has checked its journals.

**Test.** `AVersionThatTheJobWentBackPastNeverReturns`, `ALostVersionThatBecomesWholeIsNotGivenAtTheNextRollback` and
`AFlushWithoutItsRecordIsNotResumed...` in `tests/store/server_test.cpp`; `tests/jobs/protected_jobs/test_protect_history.py`; the simulator's sweep of
checkpoints.

**Cost.** A job with a folder syncs one empty file on each node when it starts. A flush that was whole but had no commit record yet is no
longer resumed. The folder's format and the servers' messages change.

Reproducers: uncommitted-version-resumed, abandoned-version-returns, lost-version-returns-after-freeze
