# A rollback lifted the sandbox that a process had put on itself

**Showed.** A worker forbade itself `unlink` by a seccomp filter. After a rollback it removed the user's file. The reproducer is `rollback-lifts-programs-sandbox`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Nothing saved a program's filters, or looked for them. Dropped capabilities, the personality, the scheduling policy and some settings of `prctl` were lost too.

**Fix.** The tracer sees each seccomp filter and Landlock rule set that takes effect, and marks the process and its later children. A marked rank or wrapper is refused by name, and any other marked process puts checkpoints off.
Installing the filter again would not do: the save and the restore run inside the process, and a filter may kill it for their calls. Another network namespace, or other groups, are refused as other mounts and users are. `ThreadSettings` restores the plain settings.

**Test.** `test_a_rank_in_a_sandbox_of_its_own_is_refused`, `test_a_sandbox_puts_checkpoints_off_until_its_last_process_has_ended` and `test_a_thread_keeps_its_settings_and_regains_no_capability` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** A rank with a filter of its own can no longer be protected. A thread makes about 12 more calls in a save, and 50 under root.
