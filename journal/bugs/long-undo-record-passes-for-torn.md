# A long undo record passed for a torn one

**Showed.** By reading, and in a unit test: a log seemed to end at a record of over four times the largest one of old bytes. An undo's record of its progress names every log, so a job of hundreds of nodes could write one.

**Found by.** The outside check of 3982b716, on scale (model-run).

**Cause.** Only the reader had that limit.

**Fix.** The reader takes any record that fits in its file.

**Test.** `UndoLog.ALongRecordIsNotTakenForATornOne`.

**Cost.** None.
