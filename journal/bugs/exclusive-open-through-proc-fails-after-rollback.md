# After a rollback, a file under `/proc/PID/cwd` was opened twice

**Showed.** `O_EXCL` failed for a free name. A long name was also cut at 95 characters, so that another file was made. The reproducer is `exclusive-open-through-proc-fails-after-rollback`.

**Found by.** The outside check of 3982b716, on programs (model-run), as a lead.

**Cause.** A restored process tries each `open` first, and repeats it with the real pid if the path names its old one. But the tracer had already translated the first try.

**Fix.** A path that leaves `/proc` by a link is not tried again.

**Test.** `test_rare_calls_and_links_of_proc_know_the_old_pid` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** None.
