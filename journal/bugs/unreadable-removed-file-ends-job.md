# A removed file of mode 0200 ended the job

**Showed.** The checkpoint failed with "cannot write its image (errno 9)".

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The save opens a write-only file again to read it, which the mode forbade.

**Fix.** It adds the right to read for as long as the copy takes.

**Test.** `test_a_removed_file_that_its_owner_may_not_read_is_saved` in `tests/jobs/protected_processes/test_protect_kernel_state.py`. There was no other reproducer.
