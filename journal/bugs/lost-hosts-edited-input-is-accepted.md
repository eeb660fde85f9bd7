# An input that was edited after a lost host had read it was accepted

**Showed.** Each host had its own working folder. A rank read the old edition before the checkpoint, and after the rollback the new one. The reproducer is `lost-hosts-edited-input-is-accepted`.

**Found by.** The outside check of 3982b716, on files (model-run).

**Cause.** The notes of what a host has opened since the checkpoint were only on its own disk.

**Fix.** Such a host floods a note of each input that it opens again in a later version (`agent/protect/rereads.hpp`). A file that it first opens after the checkpoint cannot mix two editions. To compare every closed input of a moved node instead would end jobs for outputs that other ranks have rewritten.

**Test.** The second of `tests/jobs/protected_runs/test_protect_unproved_inputs.py`.

**Cost.** Without a shared working folder, one flood for each such file and checkpoint, for up to 256 files on each host.
