# A named pipe that had never had a writer ended the job

**Showed.** A rank had one open to read, and was refused for "a pipe to or from a process outside its rank".

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Only `POLLHUP` counted as proof that no writer exists, and the kernel shows that only once one has come and gone.

**Fix.** `tee` tells whether there is a writer. The restore opens such a reader after its own writer has closed, so that it still shows no hang-up.

**Test.** `test_a_named_pipe_goes_on_waiting_for_its_first_writer` in `tests/jobs/protected_processes/test_protect_kernel_state.py`. There was no other reproducer.
