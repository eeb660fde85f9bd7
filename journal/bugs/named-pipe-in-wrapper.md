# A named pipe in a wrapper ended the job

**Showed** `mkfifo log; gzip <log >log.gz & model >log` was refused at its first checkpoint, as if the pipe were a device.

**Found by.** A developer, while mending or attacking another fix; who it was is not recorded.

**Cause** Only pipes without a name were saved, and a process that waited in `open` counted as computing.

**Fix** A named pipe is saved like any other, with its unread bytes, and is opened again by its name. A process outside the rank that has it open
puts the checkpoint off.

**Test** `test_a_script_may_use_a_named_pipe` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** Each checkpoint of a process with a named pipe looks through the host's other processes.
