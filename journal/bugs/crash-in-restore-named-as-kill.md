# A crash during a restore was reported as SIGKILL

**Showed.** A program behind a wrapper got SIGBUS while it was being restored. In 17 jobs of 500 on a loaded machine, the log said SIGKILL.

**Cause.** The wrappers kill themselves when the program's descriptors close, which is before the kernel reports its end. The first death to be reported gave the cause.

**Fix.** When the wrapper is reaped, the agent reads the program's exit code from `/proc`, where it is set before any descriptor closes.

**Test.** `test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper`.
