# Notice to all hosts with ranks lost a checkpoint that the spares held

**Showed.** A job of `recovery.h` had two working hosts and two spares. Both working hosts got SIGTERM and handed the checkpoint over, and the job then ended with 1.

**Found by.** A model, testing as a user would.

**Cause.** A survivor starts the replacements, and none was left. Only `--max-restarts` let the agents start ranks.

**Fix.** An agent notes that a host with processes has left while the job had a checkpoint. If all ranks are then gone, and none has aborted or finalized, the agents begin a new generation. Each such restart needs another notice, so there is no loop.
To keep the last host until a replacement has joined was not tried: a preemption does not wait, and `TOCSIN_SHRINK` starts none.

**Test.** `test_spares_go_on_from_the_checkpoint_if_all_hosts_with_ranks_get_notice`.

**Cost.** If all ranks crash at once some time after a notice, they too are started once more. That start [did not rewind inherited files](restart-after-notice-reads-spent-input.md) at first.
