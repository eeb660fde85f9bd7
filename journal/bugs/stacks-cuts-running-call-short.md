# `tocsin stacks` cut a running call short

**Showed.** A `sendfile` of 64 MiB returned early at nearly every look, in a program with no signal handler. So did `copy_file_range`, a long `write` and a read of `/dev/urandom`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `stacks-cuts-running-call-short`.

**Cause.** `/proc/PID/syscall` says "running" for a thread that is busy inside a call too, and `PTRACE_INTERRUPT` acts on it as a signal does.

**Fix.** Whoever stops a thread finishes the call that it cut. The supervisor did that for writes, and the tracer for streams, each with its own list of calls; both now share one with the sampler (`rest_of_cut_transfer`). The tracer cannot do the rest of a copy between files unrecorded, so it does not stop a thread that is in one.

**Test.** `test_a_call_that_is_running_is_not_cut_short`.

**Cost.** Under `--protect`, a running rank whose last watched call was such a copy shows no stack.
