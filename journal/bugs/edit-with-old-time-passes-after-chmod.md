# A new edition of a large input passed, once the job had given it a mode

**Showed.** The input was on a file server, and was overwritten with its old size and time. After a rollback the result had one half from each edition. The reproducer is `edit-with-old-time-passes-after-chmod`.

**Found by.** The outside check of 3982b716, on files (model-run).

**Cause.** Such a file has no checksum, and the job's own call had moved its ctime, so only its size and time were compared.

**Fix.** The undo log has the ctime that each such call left, for large files on a server too. Before the undo, that is compared with what the next call found, and with the present one.

**Test.** The first of `tests/jobs/protected_runs/test_protect_unproved_inputs.py`.

**Cost.** One more question to the server after the job renames a file of over 64 MiB, or gives it attributes.

**Left.** See [the edit that comes first](edit-with-old-time-passes-before-chmod.md).
