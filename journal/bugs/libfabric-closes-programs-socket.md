# A checkpoint closed the program's socket

**Showed** Under libfabric's UDP provider, a TCP socket of the program's that had the endpoint's port number was closed behind its back.

**Found by.** The review of b32fbab.

**Cause** Every socket with the endpoint's address was taken for one that the TCP provider had leaked.

**Fix** Only TCP sockets are closed, and only if a listener at that address went away with the endpoint.

**Test** `LeakedSockets` in `tests/transport/fabric`.

**Cost** One more listing of a rank's descriptors at each checkpoint, under libfabric.

Reproducers: libfabric-closes-programs-socket
