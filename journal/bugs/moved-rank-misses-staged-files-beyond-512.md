# A moved rank missed staged files if there were over 512

**Showed.** After a drain, a rank's glob found 16 of 600 staged inputs, with status 0. Of 400 it found all.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Of a folder with more names than the survey had left, it noted 16. A listing showed those, and only a read of one ended the job.

**Tried first.** 4,096 names, and beyond that 16 samples whose absence ended the job. A listing was still short if the new host had all of the samples, or if the rank then cleared the folder.

**Fix.** The survey has 16,384 entries, and beyond that a hash of each name. A listing that would lack one ends the job [at once](../own-views.md#one-rule).

**Test.** `test_a_guest_lists_all_of_a_crowded_folder`, in `tests/jobs/protected_runs/test_protect_staged_views.py`, and `test_a_folder_beyond_the_surveys_limit_gives_the_right_answer_or_none`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.

Reproducers: moved-rank-misses-staged-files-beyond-512
