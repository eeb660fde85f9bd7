# A backup by `zip -r` could not go on

**Showed.** The resumed job ended at its first write. The reproducer is `backup-that-follows-links-cannot-resume`.

**Found by.** The outside check of e21f217d, on the operator's tools (model-run).

**Cause.** The list of journals is made of symbolic links, and the archive had folders in their places.

**Fix.** An entry that is no link is made anew. A cleanly stopped run has nothing to undo, so it loses nothing by the old ones.

**Test.** The case `links followed` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
