# The batch script gave two cases one checkpoint folder

**Showed.** Under `examples/protect.sbatch`, `-wdir one ./model` and `-wdir two ./model` got the same folder, so the second was refused as another job. So did two
programs after `-oversubscribe`.

**Found by.** A review.

**Cause.** The script knew one spelling of each flag. `mpiexec` takes any with one dash or two, and with its first value after an `=`.

**Fix.** The script reads flags by that rule.

**Test.** `test_the_batch_script_reads_flags_as_mpiexec_does`, in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** A command that was misread gets another folder than before, so a run of it that is under way must be finished with the old script. Others keep theirs.

Reproducers: none
