# A rollback dropped an edit that repeated one of the job's own writes

**Showed.** The job wrote `dt=2` and then `dt=3`, and the user set it back. After a kill the edit was gone, with nothing kept or said. So was one that the job had read and written back unchanged.

**Found by.** The outside check of the fixes after 0.3.0, on protected files (model-run).

**Cause.** Any write since the checkpoint proved a byte to be the job's, whatever their order.

**Fix.** Bytes that a node has saved are compared only with the writes before that (`SavedAt`). And once a file's time shows somebody else's change, only the newest write to a byte proves it.

**Test.** The last two in `test_overwritten_edits.py`.

**Cost.** One short record each time that bytes of a small file are saved.

**Left.** On a file server no time shows the change, and writes of several ranks may land in any order. So there an earlier value still passes for the job's.
So does one that the job has overwritten in a file of several nodes. The first fix covered that, and made rollbacks keep the job's own bytes wherever nodes write one small file at once. [A later fix](rollback-drops-repeated-value-in-shared-file.md) covers both.

An edit that was the last change of a file on a server still passed. Now only the newest write proves a byte there, if one node has written the file and all is on record, or if the file's time is later than any that a burst has left.

Reproducers: rollback-drops-edit-back-to-jobs-earlier-value
