# A case was called finished if its variable looked like a scheduler's

**Showed.** A wrapper took its case from `SLURM_JOB_NAME`, `TEMP` or `JOB_CASE`. The second case exited with 0 and computed nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The variables that change from run to run were left out by short prefixes, such as `JOB_`, `FLUX_` and `TERM`.

**Fix.** The list has only names that a scheduler, a login or a library sets. A job's name counts like its index in an array, and `TEMP` counts unless it is a path.

**Test.** `test_a_variable_of_the_case_may_be_named_like_one_of_the_site` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** A job whose script mentions its name is refused under another name, with the way to go on.

Reproducers: case-by-job-name-called-finished
