# After a resume, two workers could have one pid

**Showed.** A job was resumed where pids had begun again. A new worker got the pid that a restored one still went by, and overwrote its `scratch.<pid>`. The reproducer is `two-workers-get-one-pid-after-resume`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Such a child was given another id only in its parent's eyes, and only if a sibling had its pid.

**Fix.** The tracer gives every new process whose real pid is taken another one, which all processes see, itself included. See [the design](../known-ids.md).

**Test.** `test_no_new_process_gets_the_pid_of_a_restored_one` in `tests/jobs/protected_processes/test_protect_identities.py`.

**Cost.** Such a pid is above 4,194,304.

**Left.** A process that `MPI_Comm_spawn` starts after a restore, and its descendants, keep their real pids.
