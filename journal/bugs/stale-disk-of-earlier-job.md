# An old disk outranked a confirmed checkpoint, or two runs were mixed

**Showed.** A host came back with the folder of a discarded job, whose checkpoint was restored in place of the new job's. Two runs with no
disk in common were restored as one version.

**Found by.** The review of b32fbab.

**Cause.** A protected job numbered its runs by counting what its folders held, so unrelated jobs gave the same stamps.

**Fix.** Stamps begin above the time of day, a version names the job that saved it, and a fresh start voids all that came before. See [the
design](../histories.md).

**Test.** `tests/jobs/protected_jobs/test_protect_history.py`, and `AFolderInTheOlderFormatIsNamedAndLeftAlone` in `tests/store/server_test.cpp`.

**Cost.** The names of flushes and the format of their files change. An older folder is refused by name, and left alone. The numbers of
checkpoints begin again after some eight million.

Reproducers: stale-disk-of-earlier-job, mixed-version-of-two-runs
