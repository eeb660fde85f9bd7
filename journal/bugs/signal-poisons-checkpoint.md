# A dying rank was saved

**Showed** One fatal signal, sent to a parked rank or to one whose handler reports a crash as gfortran's does, ended the job. The dying
image replaced the good one and died at every restore. On disk, no later run could resume.

**Found by.** The review of b32fbab.

**Cause** An image holds the signals that wait, and whatever a thread is doing, and nothing asked whether the process would live.

**Fix** `snapshot/image/fatal_signals.hpp`. A waiting signal from outside kills the saved process, but no restored one, as if it had come
just after the checkpoint; `sigwait` and `signalfd` still get it. The tracer notes each fatal signal that a thread is given. While that
signal's frame is on the thread's stack, the checkpoint is put off.

**Test** `test_a_signal_that_kills_a_parked_rank_does_not_kill_it_again`, `test_a_rank_is_not_saved_in_its_crash_handler` and
`test_a_rank_that_has_handled_a_fatal_signal_is_saved` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** No checkpoint is taken while a thread is in a handler of such a signal. A handler of `SIGTERM`, say, does not run again after a
rollback for a signal that was waiting. The tracer makes one more `ptrace` call for each signal.

A handler that only sets a flag has [a page of its own](deferred-death-is-saved.md).

Reproducers: signal-poisons-checkpoint, checkpoint-during-crash-handler
