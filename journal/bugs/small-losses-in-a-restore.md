# Smaller things that a restore lost

**Showed** A `setuid` that was under way hung after a restore. Waiting signals beyond 1,024 vanished. A `signalfd` gave a wrapper its child's
new pid. Locked pages came back unlocked, and ranges without their NUMA policy.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause** The C library's signal for `setuid` is the park signal, which was left in the kernel. The table of signals had a fixed size. The rest was
not saved or translated.

**Fix** That signal is held like any other, in a table that grows. Reads of a `signalfd` are diverted, by its number
(`snapshot/image/old_senders.hpp`). Each region has its lock and its policy, and `mlockall` lasts.

**Test** `Threads.ASetuidThatIsUnderWayIsFinished`, `Threads.ThousandsOfSignalsMayWait`, `Memory.PagesStayLockedAndBoundToTheirNodes`, and
`test_a_wrapper_knows_its_child_in_a_signalfd` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** One more system call for each mapping in a checkpoint. The image's format has changed.

**Left** A `signalfd` with a number above 1,023 shows new pids. One that is duplicated after a rollback [no longer does](closed-signalfd-hides-seen-sigterm.md). Memory that ranks share is not locked again.

Two suspicions proved to be cured. In `model --version; model` no run gets the image, since a rollback no longer runs the command
(`test_only_the_run_of_a_program_that_was_saved_is_restored`). And a job that resumes with less piped input than it had read
ends, and says so (`test_a_job_that_resumes_with_less_input_than_it_had_read_says_so`).
