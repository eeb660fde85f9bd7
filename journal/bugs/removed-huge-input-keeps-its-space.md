# A huge input that the job had removed kept its space for one more checkpoint

**Showed.** With no fault, a job removed an input, a checkpoint was confirmed, and the result that was to take its place found the disk full.

**Found by.** A tester of [the fix](huge-edition-spliced-in-rollback.md) that had caused it.

**Cause.** The tracer let go of such a file only at the cut after the first that did not have it open.

**Fix.** It does so when the last version that had it open is forgotten, as the journal does with its own link.

**Test.** `test_a_huge_input_that_the_job_has_removed_is_let_go_with_the_next_checkpoint`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** None.

Reproducers: removed-huge-input-keeps-its-space
