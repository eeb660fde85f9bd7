# A protected job ended at its first checkpoint on verbs

**Showed** On soft-RoCE, a rank mostly died of SIGSEGV in `fi_close`, and then the job ended with "rank N uses /dev/infiniband/uverbs0, whose state cannot be saved".

**Found by.** The first run on a verbs device.

**Cause** librdmacm opens every device in `fi_getinfo`, and never closes one. The crash is inferred from RxM's source: it posts receive buffers to a connection that it has just freed.

**Fix** The image leaves libfabric's devices out, a restored rank loads the libraries afresh, and RxM gets a shared receive queue. See [fabric-checkpoints](../fabric-checkpoints.md).

**Test** `test_protect_verbs.py`, and `test_protect_loads_libfabric_afresh_and_does_without_a_fabric_that_has_gone`.

**Cost** Each checkpoint lists a rank's descriptors three more times and trims its heap. A restore loads libfabric again.

Reproducers: protect-fails-on-verbs
