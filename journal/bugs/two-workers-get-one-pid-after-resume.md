# After a resume, two workers could have one pid

**Showed.** A job was resumed where pids had begun again. A new worker got the pid that a restored one still went by, and overwrote its `scratch.<pid>`. The reproducer is `two-workers-get-one-pid-after-resume`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Such a child was given another id only in its parent's eyes, and only if a sibling had its pid.

**Fix.** The tracer gives every new process whose real pid is taken another one, which all processes see, itself included. See [the design](../known-ids.md).

**Test.** `test_no_new_process_gets_the_pid_of_a_restored_one` in `tests/jobs/protected_processes/test_protect_identities.py`.

**Cost.** Such a pid is above 4,194,304.

**Since.** A process that `MPI_Comm_spawn` started after a restore, and its descendants, kept their real pids. Now such a family [gets the filter](../added-filters.md) when one of its pids turns out to be taken, and not before.
The test is `test_nor_does_a_spawned_process_or_its_child`. A spawned process keeps its host's clock: it is a new rank, and no two ranks are promised one clock.
