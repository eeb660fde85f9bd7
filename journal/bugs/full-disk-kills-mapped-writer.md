# A store into a mapped file on a full disk ended the job

**Showed.** A rank filled a sparse mapping while its disk was full for 5 s. It got SIGBUS five times, and the job ended for "the same bug".

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** Only system calls waited for room.

**Fix.** At a SIGBUS in a mapped file whose disk has no room, the tracer holds the thread and lets it store again. With room it tries once more, and then delivers the signal.

**Test.** `test_a_store_into_a_mapping_waits_but_one_beyond_the_end_does_not`.

**Cost.** None.

Reproducers: full-disk-kills-mapped-writer
