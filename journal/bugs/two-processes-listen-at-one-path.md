# A checkpoint with two listeners at one path could not be restored

**Showed.** One process removed another's socket file and bound that path. The checkpoint was confirmed, and the rollback could bind only one.

**Found by.** A model, testing as a user would.

**Cause.** Each process compared only its own listeners.

**Fix.** A listener is not saved if the kernel lists another at its path, whichever process has that, unless `unix_diag` proves that the file is its own. That exception is for a leftover daemon, and for jobs that each have a `/tmp` of their own.

**Test.** `test_nor_is_one_whose_path_another_process_has_taken`, and the one after it.

**Cost.** Such a job now ends at that checkpoint, with a message, as one does that has both in one process.
