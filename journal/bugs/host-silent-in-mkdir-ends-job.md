# On a file server, a host that falls silent in `mkdir` ends the job

**Showed.** A rollback ends the job if the lost node was in `mkdir`, `rmdir`, `link`, `chmod`, the rename of a file older than the checkpoint, or the removal of an open one.

**Found by.** A reading of the fix for other calls of a silent host (model-run).

**Cause.** No fence stops a request that is already on its way to the server, so it may land after the job has gone on.

**Fix.** Not fixed. [The options that were weighed](../harmless-calls.md#the-programs-calls) cover none of these calls.

**Test.** None is expected to fail. It takes a file server, and a host that is cut off inside the call.
