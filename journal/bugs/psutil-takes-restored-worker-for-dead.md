# psutil took every restored process for dead

**Showed.** `is_running()` was false for a living worker, and the rank summed a partial file. The reproducer is `psutil-takes-restored-worker-for-dead`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** `/proc/PID/stat` showed the old pid with the new start time, which is how a reused pid looks. Its processor times began at zero again.

**Fix.** The start time and the processor times are part of a member's identity in the manifest, and `stat` shows them. A parent is given what its child had used before the restore (`time-command-loses-processor-time`), and a fork no longer takes over its parent's (`forked-worker-gains-ranks-processor-time`). See [the design](../known-ids.md).

**Test.** `test_a_process_stays_who_it_is_through_exec_and_further_rollbacks` in `tests/jobs/protected_processes/test_protect_identities.py`. Also `test_processor_time_goes_to_the_parent_and_not_to_a_later_child`.

**Cost.** After a restore, `/proc/self/stat` is opened as a copy, like that of any other process. To see newer values, a program must open it again.

**Left.** `/proc/self/status` gives the real pid. `RLIMIT_CPU` counts from the restore.
