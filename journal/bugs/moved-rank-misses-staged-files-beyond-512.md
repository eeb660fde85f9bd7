# A moved rank missed staged files if there were over 512

**Showed.** After a drain, a rank's glob found 16 of 600 staged inputs, with status 0. Of 400 it found all.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Of a folder with more names than the survey had left, it noted 16. A listing showed those, and only a read of one ended the job.

**Fix.** The survey notes 4,096 names of the user, and takes them before other users'. Beyond that, or beyond 512 files of other users in a folder that is not sticky, it has only samples.
A listing of such a folder, on a host that lacks a sample, cannot be right. It [misleads](../own-views.md), and so ends the job unless the node removes the samples, as `rm -r $TMPDIR/*` does.

**Test.** `test_a_guest_lists_all_of_a_crowded_folder_or_the_job_ends` and the next, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** Each checkpoint looks at up to eight times as many staged files, and holds their names. That was not timed.
A moved rank that lists such a folder only for its own files now [needs `--same-files`](leftovers-on-first-host-end-moved-glob.md).

**Left.** By reading, a rank still goes on with a short listing if its new host has all the samples but not all the rest, or if they are other users' in a folder like `/tmp`.
It also does if it counts the files and [then clears the folder](cleanup-forgives-moved-ranks-missed-input.md).

Reproducers: moved-rank-misses-staged-files-beyond-512
