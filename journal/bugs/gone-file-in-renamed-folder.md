# A restore did not miss a file in a folder that the job had renamed

**Showed.** A job summed `out/day*` into a month's file, and renamed `out` to `done`. The user compressed `done/day1`. A rollback or a resume then summed what was left over the right result, and ended with 0.
The rollback said nothing, and neither kept the earlier result.

**Found by.** [A check of gone inputs](../check-of-gone-inputs.md) (model-run).

**Cause.** A folder's rename counted as the job's own change of every path below its old and its new name, so it explained any absence there.

**Fix.** The check follows the folder through the job's renames, and knows it by its inode. A file that was read has to be in it, unless the job has itself changed that name or that file.
If the folder has gone too, the file has to be at one of the paths to which those renames lead.

**Test.** `test_a_file_is_missed_in_a_folder_that_the_job_has_renamed`.
