# A checkpoint made a send with a timeout fail, though there was room

**Showed.** A `send` under `SO_SNDTIMEO` gave `EAGAIN` while its reader read slowly. The reproducer is `checkpoint-fails-send-with-timeout`.

**Found by.** The outside check of 42aee232, on processes (model-run). That commit had caused it.

**Cause.** [The rest of the wait](checkpoints-keep-socket-timeout-from-ending.md) was a `ppoll`, which calls a Unix socket writable only once it is nearly empty. The kernel's own send looks again at its deadline.

**Fix.** At the deadline the send is tried with `MSG_DONTWAIT`, and goes on if that has sent a part.

**Test.** `test_a_send_takes_the_little_room_that_was_made_before_its_deadline` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** None.

**Left.** `sendfile` cannot be tried so, and begins its timeout afresh at each checkpoint. A restore refills a socket in large pieces, so a small read may then free no room.
