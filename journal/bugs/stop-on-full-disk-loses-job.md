# A full disk was silent, and a stop on it lost the job

**Showed.** Flushes failed with no word, `tocsin checkpoint` never returned, and `--stop` ended the job unsaved and exited with 0, as it did
whenever it lost contact. One small disk of five made every flush fail.

**Found by.** The review of b32fbab.

**Cause.** Only ranks under `recovery.h` printed warnings. The commands polled for success alone. A failed stop had no way back.

**Fix.** The store's root prints the warnings. A command is told its outcome, and fails if it is not. A stop that cannot be saved is
refused, and the ranks go on. A flush goes round one failing disk, or a minority, if the others have every shard; but not round a full disk
that is shared.

**Test.** The tests of a full disk and of lost contact in `tests/jobs/protected_jobs/test_protect_departures.py`, and `AFlushGoesRoundOneDiskThatFails` in
`tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** The protocol of the commands changes. A job may take 10 s longer to exit if a command that waited for it was killed. A version
that went round a disk has fewer copies, and says so.

Reproducers: stop-on-full-disk-loses-job, protect-flush-fails-silently, full-checkpoint-dir-is-silent
