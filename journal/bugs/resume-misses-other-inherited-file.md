# A resume ignored another inherited file

**Showed.** With `3<>other` in place of `3<>case`, or with a new `3<case`, the old case finished with status 0. With `3>>b` in place of `3>>a`, the results went to `a`. The reproducer is `resume-misses-other-inherited-file`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only files that were open for reading alone were marked, and a kind of mark that the folder lacked passed.

**Fix.** Any file that can be read is marked. A new one is refused if it has a number up to 9, is not empty and holds no lock, which lets `flock FILE mpiexec` pass. Another output may be only the caller's, as after `exec 3>&1 >log`, so the launcher just notes it. The restore is refused if the job has written there, and otherwise the job ends at its first write.

**Test.** The last two of `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** A run that is resumed from within a caller's `while read -u 3` loop, but was not begun there, needs `3<&-`.
