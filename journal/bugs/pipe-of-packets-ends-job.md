# A pipe with unread packets ended the job

**Showed.** With two packets in a pipe of `O_DIRECT`, a checkpoint failed with "cannot copy a pipe".

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The save read its copy of the pipe in one call, which gives only one packet.

**Fix.** The image has the size of each packet, and a restore writes them apart.

**Test.** `test_a_pipe_keeps_its_packets_apart` in `tests/jobs/protected_processes/test_protect_kernel_state.py`. There was no other reproducer.

**Cost.** The image's format changed.
