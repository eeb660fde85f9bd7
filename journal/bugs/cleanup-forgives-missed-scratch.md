# A resumed job's clean-up hides that it has missed its scratch

**Showed.** After [its scratch was cleaned](dropped-scratch-is-missed-by-stat.md), a job failed to read or rename a file, or found none by `test -f`. It then replaced or removed the name, and ended with 0 and a wrong result.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Any removal or new file forgave the miss, and a failed rename was not noted.

**Fix.** A read-only open or a rename of such a file ends the job at once. A `stat` is still forgiven, since `rm -f` and `cp` make one too.
So is an open for writing. To refuse that ended a job in which HDF5 replaced the file (`hdf5-create-over-cleaned-scratch-ends-job`).

**Test.** `test_a_job_does_not_miss_scratch_that_was_left_out_and_then_cleaned`, in `tests/jobs/protected_runs/test_protect_large_scratch.py`.
[`cleanup-forgives-missed-scratch`](../../tests/known_bugs/hosts/cleanup-forgives-missed-scratch) has the `stat`, and is expected to fail.

**Cost.** A job that would make the file again once its open has failed now needs `--protect-ignore`.
