# A full pair of sockets prevented checkpoints

**Showed** A rank with both ends of a `socketpair` took no checkpoint while the buffer was full.

**Cause** A socket's peer is found by sending it a byte, which did not fit.

**Fix** The buffer is enlarged for that moment, and for the refill at a restore. If it is at the host's limit already, the byte goes the other way.
The size of each buffer now comes back too.

**Test** `Descriptors.FullPairsOfSocketsKeepTheirBytes`.

**Cost** None.

**Left** A checkpoint still waits while a pair is full both ways at the host's limit, or holds unread datagrams.

Reproducers: full-socket-pair-prevents-checkpoints
