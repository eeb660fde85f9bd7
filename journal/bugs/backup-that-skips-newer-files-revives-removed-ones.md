# A backup that was put back by `cp -au` revived removed files

**Showed.** The resumed job did one task twice, with status 0. The reproducer is `backup-that-skips-newer-files-revives-removed-ones`.

**Found by.** The outside check of e21f217d, on the operator's tools (model-run).

**Cause.** A merge was known only by a mark that it had replaced, and such a copy replaces none.

**Fix.** A clean stop leaves a mark, which a later job removes when it first removes or renames an older file. If it is back, the resume is refused. At first every job removed it, so that no backup that was refreshed in place could go on (`refreshed-backup-cannot-resume`).

**Test.** The case `only what is missing` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** None.
