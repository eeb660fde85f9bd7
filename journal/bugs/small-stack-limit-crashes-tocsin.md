# A low `ulimit -s` crashed Tocsin's own processes

**Showed.** Under `ulimit -s 64`, which was enough for the program, `mpiexec` or its agents died of SIGSEGV at the start of a protected job.

**Found by.** The review of b32fbab.

**Cause.** They keep buffers of 64 KiB on the stack, and the limit sizes their threads' stacks too. A shell's `ulimit` lowers the hard limit as well, so they cannot raise it.

**Fix.** Under a limit of less than 1 MiB, `tocsin` maps a stack of that size for itself, and makes it the default for its threads (`tools/own_stack.hpp`). The ranks keep the limit.

**Test.** `test_a_low_stack_limit_binds_only_the_ranks` in `tests/jobs/protected_processes/test_protect_limits.py`.

**Cost.** None under an ordinary limit.

Reproducers: small-stack-limit-crashes-tocsin
