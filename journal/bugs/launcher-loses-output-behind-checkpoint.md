# Under ssh and Slurm, a checkpoint could cover output that was never written

**Showed.** The launcher's disk filled, the job was saved, and it resumed and exited with 0 without those lines. And after a power cut, a finished job's results were empty.

**Found by** a tester of the operator's tools.

**Cause.** The launcher acknowledged a flush on receipt, before it had written or synced anything.

**Fix.** It passes the flush on to its own forwarder, as a supervisor does, and the acknowledgement carries the answer. Hosts that wait together share one sync.

**Test.** `test_no_checkpoint_covers_output_that_the_launcher_could_not_write` and the test after it, in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** Without `--output-dir`, a checkpoint and the job's end wait for the launcher's writes, and with `--checkpoint-dir` for its sync. `Flush` and `FlushAck` have changed.

Reproducers: launcher-loses-output-behind-checkpoint, launcher-output-not-synced
