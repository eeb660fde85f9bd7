# A host that joined again deleted a file that another program was writing

**Showed.** The program had overwritten a leftover of the job on a drained host. Its output was deleted, with status 0.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Only a ctime from before the tracer's start counted as an edit.

**Fix.** Any change between the node's leaving and the undo counts, so the file is set aside and named.

**Test.** `test_a_host_that_comes_back_keeps_a_file_that_is_still_being_written`, in `tests/jobs/protected_runs/test_protect_others_entries.py`.

**Cost.** A restore reads the ledger once more.

Reproducers: rejoin-deletes-file-that-another-program-writes
