# A file that went just after a rollback changed a result in silence

**Showed.** The job had summed three days, and was rolled back. The user removed a day before the job had read it again. The status was 0, the sum was short, and nothing was kept.

**Found by.** A model, testing as a user would.

**Cause.** The files were looked at only once, before the undo.

**Fix.** The undo holds the results, and [the check of lost work](../gone-inputs.md) goes on until the job has used each file again.

**Cost.** Such a rollback copies what the job has written since its checkpoint.

**Test.** `test_a_file_that_goes_after_the_rollback_is_missed_too`, and `test_protect_generated_inputs.py`.
