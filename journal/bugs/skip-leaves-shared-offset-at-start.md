# A skip left an inherited offset at the start

**Showed.** After `exec 3<>table` and a stop, the next step overwrote the rows of the skipped one. After `exec 3<list` it read the same lines.

**Found by.** A model, testing as a user would.

**Cause.** Only printing again moved an offset.

**Fix.** A step records where it found and left each offset from descriptor 3 on. Its skip moves one that is where the step had found it.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "an output to update" and "an input".

**Cost.** One small file in the folder for each such descriptor. Steps of earlier builds have no such record.
