# A resumed job took its cleaned scratch files for absent

**Showed.** The files under `$TMPDIR` had found no room in `--checkpoint-dir`, and the scheduler removed them after the stop. The resumed job tested for them with `access`, found none, and ended with 0 and a wrong result. 0.3.0 did that too.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** Only a listing was checked against the scratch files that had gone.

**Fix.** A look-up [finds the file as the checkpoint left it](cleanup-forgives-missed-scratch.md), and the job ends if it needs the bytes.

**Test.** `test_a_job_does_not_miss_scratch_that_was_left_out_and_then_cleaned`, in `tests/jobs/protected_runs/test_protect_large_scratch.py`.

**A wrong turn.** At first the look-up failed, and ended the job unless a removal followed. That ended a job that removes the file only if it finds it.

Reproducers: dropped-scratch-is-missed-by-stat, and for that cost remove-if-exists-of-cleaned-scratch-fails-job
