# An edit of a large input passes if the job then sets its mode

**Showed.** An input of 65 MiB on bindfs was edited with its old size and time. The job called `chmod`, and after a rollback its result mixed both editions, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The file has no checksum, and the job's call hides the edit's ctime. [Only later edits were caught](edit-with-old-time-passes-after-chmod.md).

**Fix.** The ctime that each rename or change of attributes found has to be the checkpoint's, or one that an earlier call or an earlier undo left (`masked_changes.hpp`). Otherwise the job ends as it would have without those calls.
The comparison between two calls had never taken effect, since the first record of a call already had the ctime that this call left.

**Test.** The second of `tests/jobs/protected_runs/test_protect_unproved_inputs.py`.

**Later.** An edit did pass if the job also linked the file, before or after it. A link now records the ctime that it found, and already had the one that it left, so it counts as one more such call. So does a removal, for the ctime that it found.
The record is a new kind, since a run that begins afresh reads the logs of an earlier release. The third test in that file has five orders of the edit and the calls.

At first that refused a second rollback of an unchanged file. An undo that removes a link moves the file's ctime, and lists only the folder. So a ctime also passes if it is no later than one that an undo has left on another inode: that restore had judged all before it.
A link costs one more `stat`, and on a file server only for a file of over 64 MiB.

**Later still.** An edit passed in all five tries in which the file had several names at the checkpoint, or the job had removed one of them. Both had been left out, in case some call had no record.
But without the job's call such a file is refused for any new ctime, so that doubt spared nobody. A removal now accounts for the ctimes up to a second after the time that it left on its folder. The test is `test_a_large_input_on_a_server_that_has_had_other_names`.

**Writes.** Such an edit also passed whenever the job had written to the file. A burst's records already had the ctime that it found and the one that it left, so these are now compared too, at no new cost.
A ctime that equals the time is never blamed, since a write that reaches the server late gives that. The test is `test_a_large_input_on_a_server_that_the_job_adds_to`, whose five edits had all passed.

**Left.** An edit within a burst passes, which is [a limit](../limits.md#an-edit-amid-the-jobs-writes).
By reading, one also passes in the second after a removal, or if an undo was interrupted.

Reproducers: edit-with-old-time-passes-before-chmod
