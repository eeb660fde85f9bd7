# A rollback blamed somebody else for a change that nobody had made

**Showed.** Once, in a job whose nodes wrote to one file on one machine. That run could not be repeated, but a second began within the tenth of one in which
it wrote. A campaign of random faults met it.

**Cause.** Linux stores and reads a time's seconds and nanoseconds apart. A `stat` that races with a write can get the new second with the old nanoseconds: a
loop saw that at about one turn of a second in 150. A burst that starts from such a time is explained by no other.

**Fix.** The tracer looks twice at a regular file, and starts again if the two times cannot follow each other within one second.

**Test.** `test_a_time_that_the_kernel_has_read_in_halves_is_not_somebody_elses`, in `tests/snapshot/files/test_others_changes.py`, tears each look in turn.

**Cost.** Speed: two more `statx` for each write, from the cache.

Reproducers: none
