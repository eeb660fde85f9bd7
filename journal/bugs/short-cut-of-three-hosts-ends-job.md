# A cut of 7 s ended the job, and a minority ignored SIGTERM

**Showed.** Three hosts of eight were cut off for 7 s. They were evicted, the checkpoint went with them, and the job exited with 1. And when five of eight had lost power, SIGTERM to the other three did nothing for five minutes.

**Cause.** Only a node that was still heard was kept for the checkpoint's sake. A stop needs a majority, and only `--outage-timeout` bounded the wait for one.

**Fix.** [Silent hosts are waited for](../waiting-for-racks.md) while the job needs them. After SIGTERM, a host that has waited 10 s for them, or for a majority, writes its part and leaves.

**Test.** `tests/jobs/protected_jobs/test_protect_silent_racks.py`, `tests/jobs/checkpoints/test_silent_racks.py`, and `BadRack` and `Racks` in `tests/protocol/paths/checkpoint_guard_test.cpp`.

**Cost.** Each node lists one more folder for each flush. A job that has lost its checkpoint with hosts that never return ends at `--outage-timeout`, and not after 5 s.

Reproducers: short-cut-of-three-hosts-ends-job, minority-ignores-sigterm
