# A request to end that was read from a signalfd went unseen

**Showed.** A rank read an outsider's `SIGTERM` from a `signalfd`, was saved with its wish to die, and died after every rollback. Before Linux 5.6 it also read
the scheduler's, stopped short, and the job exited with 0.

**Found by.** The authors of [two](deferred-death-is-saved.md) [fixes](signalfd-takes-shielded-sigterm.md), which left these cases.

**Cause.** Such a read takes a signal without a stop for the tracer. To trap every `read` would slow all programs.

**Fix.** A process that makes a `signalfd` is made to add a seccomp filter for that one number, and for each duplicate
(`snapshot/tracer/signal_reads.hpp`). A request to end that it reads there counts as one that a handler gets. If it is the scheduler's `SIGTERM`, which
an old kernel cannot hide, the process is killed before the read returns, and the job goes back. A request that was only waiting in an image is dropped by the
restore, unless the job itself had sent it.

A program need not read the descriptor: `poll` tells it enough. So on such a kernel, a process with a `signalfd` for `SIGTERM` is also killed at any
trapped call, `exit_group` included, while the scheduler's signal waits for it.

**Test.** `test_a_rank_that_has_read_a_request_to_end_from_a_signalfd_is_not_saved` and
`test_on_an_old_kernel_a_rank_never_acts_on_an_outsiders_sigterm_from_a_signalfd` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost.** Two stops for each read of that number, even once it is another file's. Before Linux 5.6, such a rank may lose its work since the last checkpoint to
the scheduler's signal.

Reproducers: deferred-death-by-signalfd, signalfd-takes-shielded-sigterm
