# After `mv $TMPDIR/part result`, the loss of that host ended the job

**Showed.** The job ended with "a lost node held the only copy of" a file in the shared folder, however many checkpoints later.

**Found by.** The outside check of e21f217d, on protected files (model-run).

**Cause.** `mv` begins with a `rename`, which fails with `EXDEV`. The recorder knew that, but the other listeners followed the name, and so took the shared path for one on the host's own disk.

**Fix.** The tracer fails a rename between two mounts as it decodes it, so no listener hears of it.

**Test.** `test_protect_moved_results.py`.

**Cost.** One more call for a rename between two folders.

Reproducers: mv-from-local-scratch-makes-host-loss-fatal
