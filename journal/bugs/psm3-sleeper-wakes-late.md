# On psm3, a rank slept through its messages, and checkpoints were refused

**Showed** Two ranks that took turns of 10 ms needed 211 ms a turn. With two nodes on a host, `--protect` ended the job for a mapping of `/dev/shm/psm3_shm…`.

**Found by.** Running the `psm3` provider of Intel MPI's runtime over Ethernet.

**Cause** Its wait descriptor is signalled only while somebody calls the provider. It leaves its neighbours' shared segments mapped when the endpoint is closed.

**Fix** Only providers that were seen to signal are trusted to, and the others are also polled each millisecond: 13.6 ms a turn, against 10.2 over TCP (one run, on a busy machine).
`PSM3_DEVICES=self,nic` turns the segments off. By itself that made every rank abort, since `psm3` then finds its neighbours unreachable; `PSM3_NIC_LOOPBACK=1` cures that.
Its source showed that it aborts at any connection that fails, so it is no longer chosen while there is another provider.

**Test** The three tests of `psm3` in `test_provider_quirks.py`, on a stand-in.

**Cost** A thousand wake-ups a second in a waiting rank, on `efa` and `cxi` too.

Reproducers: psm3-sleeper-wakes-late, psm3-neighbours-end-protected-job
