# An interrupted join let `--readmit` begin the run again over its own results

**Showed.** All disks came back empty. The run started afresh, appended to its own logs, and ended with 0.

**Found by.** A model, testing as a user would.

**Cause.** A host that had only asked to join had written the run's record, which the roll call took for the run. The agents could not tell the launcher's own start from a typed command.

**Fix.** A folder has the run only if a job has held it. The agents also refuse to abandon a run in a start that the launcher has made by itself. Such a start no longer repeats `--adopt-files`, which had the same effect.

**Cost.** None.

**Test.** `test_the_launcher_never_begins_the_run_afresh`, in `tests/jobs/launching/test_protect_spot_pool.py`.
