# After a rollback, a system call overran a small stack

**Showed.** Each diverted call, such as `open`, wrote up to 1.6 KB below the caller's stack pointer. A Go program crashed, and one with a coroutine exited with
0 and a wrong sum.

**Found by.** A tester of client programs.

**Cause.** The translator ran on the caller's stack.

**Fix.** It saves 88 bytes there, and moves to a stack from a pool (`snapshot/image/translator.hpp`). While it waits in a call, the program's handlers still run
on the program's stack.

**Test.** `test_a_checkpoint_takes_nothing_of_a_coroutines_stack` in `tests/jobs/protected_processes/test_protect_parking.py`, which now opens a file after its rollback.

**Cost.** 64 KiB of address space for each thread that is in such a call at once, and for each [place at which a call is left](jump-out-of-call-leaks-stack.md) by a jump or cancelled.

Reproducers: diverted-call-overruns-small-stack
