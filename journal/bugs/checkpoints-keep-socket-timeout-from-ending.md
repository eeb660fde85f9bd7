# Each checkpoint started a socket's timeout afresh

**Showed.** A `recv` under an `SO_RCVTIMEO` of 3 s never ended while checkpoints came each second. The reproducer is `checkpoints-keep-socket-timeout-from-ending`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** An interrupted call was made again, and only timeouts among its arguments were shortened.

**Fix.** The first interruption reads the socket's timeout, and fixes a deadline. A `ppoll` until then comes before each new try. This covers sends and partly done transfers too.

**Test.** The rows `recv` and `send` of `tests/snapshot/image/interrupted_call_test.cpp`.

**Cost.** One call for each thread that a checkpoint finds in a read or a write.

**Left.** The wait ends late by the time from its start to its first checkpoint, once. To know that start, the tracer would have to stop every `read`.
