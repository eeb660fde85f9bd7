# On EFA, every full packet would have failed, in silence

**Showed** With a provider that plays `efa-direct`, whose messages end at 8,928 bytes, data went by TCP. Only a `route` event told of it.

**Found by.** Reading the providers' manuals against our code.

**Cause** The hints did not ask for a `max_msg_size`. Also, every error of `fi_send` was taken for `FI_EAGAIN`, so the packet was offered again for a second.

**Fix** The hints ask for 16 KiB, which makes libfabric offer `efa` instead. A send that fails makes its link fall back at once, and come back ever more slowly.
`mpiexec` says when a node has fallen back. The same reading gave `FI_UNIVERSE_SIZE` for jobs of over 1,024 ranks, and `FI_EFA_FORK_SAFE`.

**Test** `test_provider_quirks.py`, and `FabricProvider` in `tests/transport/fabric`.

**Cost** On verbs, a completion queue grows by 128 entries for each rank: by arithmetic, 75 MiB a rank at 9,600 ranks against 8. EFA uses no huge pages.

Reproducers: fabric-with-small-messages-flaps
