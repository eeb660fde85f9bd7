# A helper that the job itself had killed was taken for a fault

**Showed.** With no fault, a protected job was rolled back 20 times and ended with 137, blaming memory, if a helper got `SIGKILL` through a pidfd, from
`ulimit -t`, or by `PR_SET_PDEATHSIG`.

**Found.** A tester of helpers and wrappers found it.

**Cause.** A death by `SIGKILL` does not say who sent it. The tracer took it for a kill from outside unless it had seen a call of `kill`.

**Fix.** The tracer also sees the other calls that send it, and `PR_SET_PDEATHSIG`. It looks at a killed process before reaping it, to learn whether it had
run out of processor time, or had asked to die with a parent that has ended. See `snapshot/tracer/families/sent_signals.hpp`.

**Test.** `test_a_helper_that_the_job_itself_kills_is_no_fault` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** The tracer makes one more system call for each stop.

Reproducers: childs-own-sigkill-taken-for-fault
