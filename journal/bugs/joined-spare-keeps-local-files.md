# A host that joins again as a spare keeps the job's local files

**Showed.** A host was drained, and joined again. Its former rank removed a scratch file elsewhere, and the job ended with the old file still on that host.

**Found by.** [The generated file jobs](../generated-file-jobs.md#counts), with seed 28039.

**Cause.** Such files are removed only by a rollback, and none need follow the join of a spare.

**Fix.** A host that is welcomed while the ranks run clears its disks at once, as a spare does after a resume. During a rollback it leaves that to the next plan, since the job may yet end for want of those files.

**Test.** `test_a_host_that_joins_as_a_spare_keeps_nothing_of_the_job` and the next, in `tests/jobs/protected_runs/test_protect_newcomers.py`.

**Cost.** None.

Reproducers: joined-spare-keeps-local-files
