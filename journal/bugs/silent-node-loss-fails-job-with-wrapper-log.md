# A wrapper's log ended the job

**Showed** With `exec >log` in its script, a job ended after a node had fallen silent, or at any rollback on a file server.

**Found by.** The review of b32fbab.

**Cause** The script's second run had opened the file before the undo removed or replaced it.

**Fix** The wrapper is [saved with its rank](../wrappers.md), and no longer runs again. Its files are opened after the undo.

**Test** `test_a_wrappers_log_survives_a_silent_node` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** That of [saving wrappers](failed-rollback-destroys-outputs.md).

Reproducers: silent-node-loss-fails-job-with-wrapper-log, wrapper-log-on-file-server-ends-job
