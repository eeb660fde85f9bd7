# `tar -h` of a stopped run never ended

**Showed.** It descended into the undo records again and again. The reproducer is `tar-that-follows-links-never-ends`.

**Found by.** The outside check of b45ad5a7, on the operator's tools (model-run).

**Cause.** An entry of the list of journals was a link to its own folder.

**Fix.** Its text begins with `at:`, and so leads nowhere.

**Test.** The case `tar -h` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
