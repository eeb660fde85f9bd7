# `tocsin stacks` cuts short the stack of a stopped rank

**Showed.** A rank that SIGSTOP had caught on its way out of a system call was shown without `main` and its other outer frames.

**Found by.** `test_a_stopped_rank_is_shown_and_stays_stopped`, whenever the signal happened to arrive in the rank's `access`.

**Cause.** `/proc/PID/syscall` still shows the last call of such a process. The sampler took that for a call which a stop would cut short, and so read only the two registers in that file. Code built with `-O0` also needs the frame pointer.

**Fix.** A process that is stopped already is always sampled by ptrace.

**Test.** `test_a_rank_that_stops_as_a_call_returns_shows_its_whole_stack` in `test_protect_stacks.py`, whose rank stops itself.
