# A job that tidies its working folder reaches its own checkpoints

**Showed.** With `--checkpoint-dir` in the working folder, a script that ran `find . -empty -delete` or `chmod -R g+rX .` ended the job, with no fault. So did each resume.

**Found by.** A tester of operations.

**Cause.** Listings show that folder to the program. A change among its undo records ends the job, and the removal of its other files counts as the job's own work.

**Open.** No fix was tried. The folder cannot simply be hidden, since it may be `.` or hold the user's own files, and a listing without those would be a wrong answer.
Each of the runtime's entries in it would have to be hidden by name.

**Since fixed.** What is said above to be open was cured when [the undo records have moved beside the files](../undo-records-beside-files.md). The test is `test_a_job_may_tidy_a_working_folder_that_holds_its_checkpoints`.

Reproducers: jobs-tidy-up-reaches-checkpoint-dir
