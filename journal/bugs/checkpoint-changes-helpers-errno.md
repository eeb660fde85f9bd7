# A checkpoint changed the errno of a wrapper's process

**Showed.** With no fault, a filter in a rank's pipeline found `errno` set after a read that had succeeded. It dropped the record,
and the job exited with 0.

**Found by.** A tester of the clients.

**Cause.** At its first checkpoint such a process is made to call `dlopen`. Its registers were put back, but not its `errno`.

**Fix.** The process is first asked where its `errno` is, and that is put back with the registers.

**Test.** `test_a_checkpoint_leaves_a_waiting_filters_errno_alone` in `tests/jobs/protected_processes/test_protect_wrappers.py`, which fails on the
old code.

**Cost.** One more stop of each such process, once.

Reproducers: checkpoint-changes-helpers-errno
