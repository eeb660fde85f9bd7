# A failed look-up made an old file count as new

**Showed.** A file server failed a few look-ups with EIO. The job appended to a file, and a rollback removed it with all its old contents. A removal under a
path longer than PATH_MAX was not undone.

**Found by.** The review of b32fbab.

**Cause.** The recorder took any failed `stat` for a missing file, and any folder that it could not open for a call that would fail.

**Fix.** Only ENOENT and ENOTDIR mean absence (`look_up`). Other errors are tried eight times, and then the tracer fails the program's call with that errno, so
no change is made without its record. An undo, which has no call to fail, tries for five seconds. Long paths are reached through a descriptor of their folder.

**Test.** `test_a_look_up_that_fails_does_not_make_a_file_new`, with 1 to 39 failures, and `test_a_path_that_is_longer_than_a_call_accepts`.

**Cost.** None. A write through a descriptor whose path is too long for the kernel to tell still ends the job, if the file has to be found again by name.

Reproducers: failed-lookup-removes-users-file, long-path-is-not-undone
