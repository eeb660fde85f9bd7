# A checkpoint overran the small stack of a wrapper

**Showed.** With no fault, a checkpoint wrote 34 KB below the stack of a wrapper that waited in a coroutine. One in C then gave a
wrong sum with status 0, and one in Go crashed.

**Found by.** A tester of the clients.

**Cause.** [The same bug](checkpoint-overruns-small-stack.md) had been mended only for the rank. A wrapper loaded the library,
parked and wrote its image all on its own stack.

**Fix.** It first maps a stack, by a call that needs only a return address, and loads the library on that. It is armed on a stack
in the library, and parks on a `ParkStack` as a rank's threads do.

**Test.** `test_a_checkpoint_takes_nothing_of_a_wrappers_stack` in `tests/jobs/protected_processes/test_protect_wrappers.py`, which fails on the old
code.

**Cost.** Some 100 KiB more in the image of each process around a rank. Each parked thread takes 256 KiB of address space, not 64.

Reproducers: checkpoint-overruns-wrappers-small-stack
