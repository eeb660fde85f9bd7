# A rollback forgot `O_ASYNC`, so `SIGIO` never came

**Showed.** A rank asked for a signal on input from a pipe, and got none after a rollback. The reproducer is `rollback-forgets-signal-driven-input`.

**Found by.** An outside check of the first fixes after 0.3.0, on processes (model-run).

**Cause.** A restore dropped the flag, and the image had neither the file's owner nor its signal. Leases, and `O_NONBLOCK` on a standard stream, were lost in the same silence.

**Fix.** The image has the owner and the signal, and a restore sets them last, with signals blocked. `F_GETOWN` and `F_SETOWN_EX` use the old pids. Read leases and the flags of the standard pipes come back. A write lease, and an owner that is a stranger or a thread other than the main one, are named. See [the closed list](../closed-list.md).

**Test.** `test_input_goes_on_signalling_its_owner` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** Two more calls for each open file at a checkpoint.
