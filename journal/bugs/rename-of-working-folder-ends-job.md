# Without `--checkpoint-dir`, a job could not rename or remove its working folder

**Showed.** `mv running done` ended the job, with no fault.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The journal was moved out of the way only if it was durable.

**Fix.** It always is.

**Test.** `test_a_job_may_rename_or_remove_its_working_folder`.

**Cost.** None.

Reproducers: rename-of-working-folder-ends-job
