# A checkpoint cut short a copy within one file

**Showed.** With no fault, nearly every checkpoint made a `copy_file_range` between two ranges of one file return early.

**Found by.** An attack on [the fix for the opposite fault](checkpoint-lengthens-copy.md), which had caused it.

**Cause.** The handler cannot tell whether such a call has stopped for the signal or at the file's old end, so it went on with none.

**Fix.** The tracer notes at the call's start how much the file lets it copy, and passes that on with the park signal. A `sendfile` within one file always goes
on, since the kernel too reads on past the old end.

**Test.** `test_a_checkpoint_makes_a_copy_within_one_file_neither_shorter_nor_longer`, in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Two more `stat` calls for each `copy_file_range`.

Reproducers: checkpoint-cuts-copy-within-one-file
