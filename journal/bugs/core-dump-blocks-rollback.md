# A rank's core dump ended the job

**Showed.** With core dumps on, a protected rank crashed in a folder that the job had made since its checkpoint. The job ended with "somebody else has made stage/core", and a resume was refused too.

**Found by.** A tester of resuming.

**Cause.** The kernel writes the dump, so it has no record, and the undo could not remove its folder.

**Fix.** If such a folder holds nothing but this user's core dumps, they move up to the nearest folder that stays, under names that are free.

**Test.** `test_a_core_dump_in_such_a_folder_is_no_reason_to_refuse` in `tests/jobs/protected_runs/test_protect_refusals.py`.

**Cost.** None.

**Left.** A file that `--protect-ignore` names has no record either. It must stay where it is, and if its folder stayed too,

**Then.** Such a folder is now [left in place](../left-folders.md).
the job's second `mkdir` would fail. No fix has been tried.

Reproducers: core-file-in-made-folder-ends-job
