# After a restore, rare calls and `/proc/self` did not know the old pid

**Showed.** `ionice -p` failed for a child, `readlink /proc/self` differed from `getpid`, and `process_vm_readv` of the own process failed. The reproducers are `restored-pid-is-unknown-to-ionice-and-proc-self` and `process-vm-readv-needs-real-pid`.

**Found by.** An outside check of the first fixes after 0.3.0, on processes (model-run).

**Cause.** The list of calls that take an id lacked these.

**Fix.** It now has the I/O priorities, the scheduler's attributes, `get_robust_list`, `kcmp`, `ptrace` and both `process_vm` calls. The tracer answers the two links. The library's own copies between ranks carry a mark in the unused half of their pid, and do not stop.

**Test.** `test_rare_calls_and_links_of_proc_know_the_old_pid` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** Those calls stop for the tracer after a restore.

**Left.** `/proc/self/status` has the real pid. A copy with the old one would not follow the process's memory, which is what programs read there.
