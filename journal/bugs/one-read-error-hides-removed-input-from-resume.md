# One failed read of an undo log switched off a resume's check of inputs

**Showed.** A file server failed one `open` with `EIO`. The resume did not miss a removed input, and ended with 0 and a short sum.

**Found by.** A model, testing as a user would.

**Cause.** The checks took an error for "nothing to object to", in the hope that the undo would meet the same error.

**Fix.** The records are read up to three times. If that fails, a resume is refused with the error, and a rollback holds the results until the job has used the file again.

**Test.** `test_a_failed_read_of_an_undo_log_excuses_no_absence`, and `test_one_failed_call_in_the_rollback_passes_nothing`.
