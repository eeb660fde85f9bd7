# A host that was lost amid an undo ended the job when it came back

**Showed.** "The files have already gone part of the way back to version N", at the rollback that gave the host ranks, or in a later job that had it.

**Found by.** The outside check of fae3756e (model-run).

**Cause.** The undo's progress log stayed on the host's own disk, while the job went on without that disk. An unfinished undo to an older version was taken for a half-done rewind.

**Fix.** That refusal is gone. It was older than the marks of saved versions, which every undo removes before it changes a file, so those already refuse a checkpoint that a rewind has begun to give up.
The log counts as any other interrupted undo, and the ledger then makes the disk as the checkpoint lists it.

**Test.** `test_a_host_that_was_lost_amid_an_undo_comes_back`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.
