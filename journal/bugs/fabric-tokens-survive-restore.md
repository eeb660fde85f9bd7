# libfabric: tokens outlived a restore, and an endpoint could outlive its buffers

**Showed.** A rank that was fenced after a checkpoint still knew the tokens of its restored peers, which would have taken its packets for their own.
And a provider that refuses to close an endpoint before its memory regions would have kept receives posted into freed memory, at each checkpoint.
The review of version 0.1 found it, by reading.

**Cause.** A token was drawn once, and saved in the image. The result of `fi_close` was ignored.

**Fix.** A restored process draws new tokens. If an endpoint does not close, its regions are closed and it is tried again; failing that, its buffers are never freed.
A receive buffer's old token is wiped before the buffer is posted again, since that may be how an outsider's packet once passed for a corrupt one. That was not reproduced.

**Test.** `FabricLinks.ARestoredEndTakesNoPacketFromBeforeTheRestore`, and `FabricEndpoint.*` on a fake provider. No strict provider has been tried.

**Cost.** None.
