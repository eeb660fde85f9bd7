# After a rollback, each call that a handler jumped out of cost a stack

**Showed.** A restored program that timed its calls out, by an alarm and `siglongjmp`, grew by 64 KiB each time. Each later diverted call passed over all those stacks.

**Found by.** Reading the code.

**Cause.** A stack from [the translator's pool](diverted-call-overruns-small-stack.md) was given back only when its call returned.

**Fix.** A stack is marked with the address of its call's frame. A later call whose frame has that address shows that the first is gone, and takes the stack over.

**Test.** `test_calls_that_a_handler_jumps_out_of_cost_no_memory`.

**Cost.** None. One stack still stays for each address at which a call has been left so, or cancelled.
