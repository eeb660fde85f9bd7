# A checkpoint shortened transfers, and reordered signals

**Showed** With no fault, `writev`, `sendfile` and a `read` of `/dev/urandom` returned early, and real-time signals came out of order.

**Found by.** The review of b32fbab.

**Cause** Only `write` was finished after the park signal. A thread that went on took its first waiting signal and queued it again behind
the others, and held signals were queued again while other threads already ran.

**Fix** The handler finishes every transfer that only a signal cuts short (`snapshot/image/short_transfer.hpp`). A thread leaves its own
real-time signals where they are, and all held signals are queued again, ahead of newer ones, before any thread goes on.

**Test** `InterruptedCall.OtherTransfersThatWaitForAllAreNotCutShortEither` and `InterruptedCall.RealTimeSignalsStayInOrder`.

**Cost** None.

Reproducers: checkpoint-shortens-writev, realtime-signals-reordered
