# A folder that was renamed to a file inside it got the wrong error

**Showed.** `test_random_file_operations_come_out_as_without_faults` failed on a run that got past step 152, which few do. There `rename("d", "d/a")` gave `ENOTDIR` under `--protect`, and `EINVAL` without. No fault is needed.

**Found by.** A run of the tests. The two checksums told which call it was.

**Cause.** The tracer itself fails a rename of a folder over a file, so as not to move the file's ctime. The kernel first asks whether the folder would go into itself.

**Fix.** So does the tracer.

**Test.** `test_they_do_for_many_more_steps_than_those_faults_leave_time_for` in `tests/jobs/protected_files/test_protect_files.py`. The test that first failed is unchanged. 8,000 steps also come out as they do unprotected.

**Cost.** None.

Reproducers: the tests.
