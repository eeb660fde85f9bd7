# A job that tidied up removed its own commit records

**Showed.** A job worked in its `--checkpoint-dir`, ran `find . -type f -empty -delete`, and lost power. The resume was refused, with "somebody else has changed .tocsin-id…".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The folder's marks and commit records are empty files, and the program's listings showed them.

**Fix.** The tracer leaves the store's entries out of the job's listings of its own folder, as it does the undo records. Giving the records contents would have mended only this one way of tidying. Unless the job works in the folder, `.tocsin-job` stays visible: a program that prunes empty folders would otherwise fail at this one.

**Test.** `test_a_job_that_tidies_up_does_not_remove_its_checkpoints` in `tests/jobs/protected_runs/test_protect_flushes.py`.

**Cost.** A job cannot make a backup of its own checkpoints from inside. One that removes every file below it still removes `.tocsin-job`.

Reproducers: removal-of-empty-files-blocks-resume
