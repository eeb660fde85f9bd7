# Parking overran a coroutine's stack

**Showed** With no fault, a checkpoint changed the data below a small stack, and the job ended with 0.

**Found by.** The review of b32fbab.

**Cause** The park signal's frame and its handler took several kilobytes of whatever stack the thread was on.

**Fix** The tracer moves the thread to a stack of ours before the kernel makes the frame (`snapshot/image/park_stack.hpp`). `sigaltstack`
could not do that, since it is the program's to set, and only a thread can set its own. When the handler finishes an interrupted call, it
puts the program's stack pointer back for the call, so the program's own handlers still run on the program's stack.

**Test** `test_a_checkpoint_takes_nothing_of_a_coroutines_stack` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** 64 or 128 KiB of address space for each thread, of which a few pages are used, and three more `ptrace` calls for each thread at a
checkpoint. A stack is not freed if the program jumps out of a handler that interrupted such a call.

Reproducers: checkpoint-overruns-small-stack
