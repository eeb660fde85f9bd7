# A case on an inherited descriptor passed for another

**Showed** After `mpiexec --protect --checkpoint-dir saved ./model 3<case1`, the same with `3<case2` was called finished, or resumed the first case. The status was 0.

**Found by.** A tester of the operator's tools.

**Cause** Of what `mpiexec` inherits, only standard input told cases apart.

**Fix** Each regular file that ranks inherit for reading leaves two marks, for its path and its contents, and a later run has to match one. So a caller's list may grow, and its lock may have another name.

**Test** `test_a_case_may_differ_in_an_inherited_file` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost** Each such file of up to 64 MiB is read a few times at launch. A run is refused for a file of the caller's that has both another path and other contents, until that descriptor is closed for `mpiexec`.

**Left** New contents under the old path pass, as for a file that an argument names. So does a descriptor that only one of the runs has.

Reproducers: case-on-inherited-descriptor-passes-for-the-first
