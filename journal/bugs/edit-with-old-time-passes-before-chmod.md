# An edit of a large input passes if the job then sets its mode

**Showed.** An input of 65 MiB on bindfs was edited with its old size and time. The job called `chmod`, and after a rollback its result mixed both editions, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The file has no checksum, and the job's call hides the edit's ctime. [Only later edits were caught](edit-with-old-time-passes-after-chmod.md).

**Fix.** The ctime that each rename or change of attributes found has to be the checkpoint's, or one that an earlier call or an earlier undo left (`masked_changes.hpp`). Otherwise the job ends as it would have without those calls.
The comparison between two calls had never taken effect, since the first record of a call already had the ctime that this call left.

**Test.** The second of `tests/jobs/protected_runs/test_protect_unproved_inputs.py`.

**Left.** By reading, such an edit still passes if the file has several names, if the job also links, removes or writes it, or if an undo was interrupted.

Reproducers: edit-with-old-time-passes-before-chmod
