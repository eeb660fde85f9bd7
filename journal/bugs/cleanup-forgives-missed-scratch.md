# A resumed job's clean-up hides that it has missed its scratch

**Showed.** After [its scratch was cleaned](dropped-scratch-is-missed-by-stat.md), a job failed to read or rename a file, or found none by `test -f`. It then replaced or removed the name, and ended with 0 and a wrong result.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Any removal or new file forgave the miss, and a failed rename was not noted.

**Tried first.** To end the job at a read-only open or a rename, and still forgive a `stat` or an open for writing. To refuse those ended `rm -f`, `cp` and HDF5.

**Fix.** The file is shown as [a moved rank's missing file](../own-views.md#one-rule) is. So `stat` and listings find it, a removal succeeds, and a read ends the job.

**Test.** `test_a_job_does_not_miss_scratch_that_was_left_out_and_then_cleaned`, in `tests/jobs/protected_runs/test_protect_large_scratch.py`.

**Cost.** A job that would make the file again once its open has failed now needs `--protect-ignore`.
