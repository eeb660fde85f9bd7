# After a rollback, a program with a timing table ran 8 times slower

**Showed.** Quantum ESPRESSO reads its processor time around small routines. After one rollback each reading took tens of microseconds, and all ranks of a node queued for its tracer.

**Cause.** A restored process adds its old processor time to each reading. A seccomp filter stopped the call, and the tracer sent the thread to the translator that does so.

**Fix.** A restored rank patches its C library's `getrusage`, `times`, `getpid`, `getppid` and `gettid` to jump to the translator, and replaces the library's pointer to the vDSO's `clock_gettime`
(`image/direct_calls.hpp`). On a busy machine `getrusage` took 2.1 µs before a rollback and 3.2 after. The filter stays, so any other way to these calls is slow but right.

**Rejected.** Definitions in the preloaded library would tax unprotected jobs too, and miss the C library's own calls, such as that of `clock`. Redirecting the vDSO at every restore would lengthen a chain of jumps each time.

**Test.** `test_frequent_calls_do_not_stop_for_the_tracer_after_rollbacks` in tests/jobs/protected_processes/test_protect_costs.py.

**Left.** These still stop: `syscall(SYS_gettid)` and its like; `clock` before glibc 2.31; `stat` once a rollback has replaced files; waits with a deadline on a host whose clocks had to be shifted;
and all of them where the kernel forbids writing code through `/proc/self/mem`.

Reproducers: timers-slow-after-rollback
