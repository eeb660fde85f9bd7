# After a rollback, `fstat` took 70 times as long

**Showed.** After 25 rollbacks of a rank that writes 400 files, an `fstat` took 34 µs in place of 0.5.

**Found by.** A model, testing as a user would.

**Cause.** There were two, of the same size. A table of old ctimes grew with each rollback and was searched from the top, which "images: look old ctimes up by their inode" ended.
And once a rollback has given any file a new inode, each `fstat` stopped for the tracer, only to be sent to the process's own translator.

**Fix.** The C library's `fstat` now jumps there, as its `getpid` does. It takes 1.6 µs.

**Test.** `test_frequent_calls_do_not_stop_for_the_tracer_after_rollbacks` in `tests/jobs/protected_processes/test_protect_costs.py`.

**Cost.** About a microsecond for each `fstat` of a restored process whose files all kept their inodes.

**Left.** `stat` by path still stops, since the path may hold an old pid.
