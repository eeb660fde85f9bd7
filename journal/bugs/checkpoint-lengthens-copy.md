# A checkpoint made a copy within one file longer

**Showed.** With no fault, a `copy_file_range` within one file once copied more than it does in a plain run.

**Found by.** A campaign of [random file operations](../undo-log.md#tests).

**Cause.** The call had stopped at the file's end, just as the park signal came. The handler [went on with it](checkpoint-shortens-writev.md), and by then the
first part had moved that end.

**Fix.** A copy within one file is left as it has returned. That [cut others short](checkpoint-cuts-copy-within-one-file.md), so it now goes on as far as the old end.

**Test.** `ShortTransfer.ACopyThatHasReachedTheEndOfItsOwnFileDoesNotGoOn`.

**Cost.** None. Such a copy may return short, as `copy_file_range` always may.
