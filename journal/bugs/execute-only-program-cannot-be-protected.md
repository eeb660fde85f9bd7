# An unreadable program ended a protected job with a cure that did not work

**Showed.** With a program of mode 711, the job said "cannot read its memory", and advised `--protect-ignore`. The reproducer is `execute-only-program-cannot-be-protected`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The kernel hides such a process's memory from its own user, so no checkpoint of it can exist. The tracer reported every error as one about files.

**Fix.** The message names both causes of a hidden memory, and their cure.

**Test.** `test_a_process_that_hides_its_memory_is_told_so` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** None.
