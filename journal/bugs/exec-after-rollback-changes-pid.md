# A restored process got another pid when it called exec

**Showed.** A script named its files by `$$`, and ended with `exec` of another, which found none of them. The reproducer is `exec-after-rollback-changes-pid`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The old pid was kept only in the process's own memory.

**Fix.** The tracer keeps the table of ids, and translates all calls of a program that has no translator. It also gives the known pid as the sender of any signal, as the owner of a lock, and as a group or session (`workers-signal-names-an-unknown-sender`). See [the design](../known-ids.md).

**Test.** `test_a_process_stays_who_it_is_through_exec_and_further_rollbacks` in `tests/jobs/protected_processes/test_protect_identities.py`. Also `test_signals_and_locks_name_a_worker_by_its_known_pid`.

**Cost.** After a restore, `wait4` and `waitid` stop twice for the tracer.
