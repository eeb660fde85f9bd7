# A signalfd that was closed or duplicated escaped the tracer

**Showed.** Without `pidfd_getfd`, a rank polled its `signalfd`, saw the scheduler's `SIGTERM`, closed the descriptor and stopped short. The job exited with 0.
The same followed a read from a duplicate that was made after a rollback. On any kernel, such a duplicate gave the real pid as the sender.

**Found by.** An attack on [the shield for a signalfd](signalfd-takes-shielded-sigterm.md).

**Cause.** The tracer looked for the descriptor only at the next trapped call, and `close` is none. A restored process diverted reads only for the numbers
that it had at its checkpoint, or that `signalfd` had returned since.

**Fix.** The tracer remembers that a process has had such a descriptor, also one from a restore, and ends it too if it unblocks the signal. A restored process
follows its duplicates.

**Test.** `test_nor_does_one_that_leaves_no_trace_of_having_seen_it` and `test_a_duplicate_of_a_signalfd_that_is_made_after_a_rollback_names_the_old_pid`,
in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Before Linux 5.6, an outsider's `SIGTERM` now also costs a rollback if the process closed its `signalfd` long ago, or was started by one that had one.

Reproducers: closed-signalfd-hides-seen-sigterm, duplicate-signalfd-names-real-pid
