# The first checkpoint's place was chosen without a rank's workers

**Showed.** A rank's worker had 40 MiB. With `--checkpoint-memory 30M` and a folder, the first image was still given to memory. Under a real limit that could get the node killed.

**Found by.** The outside check of 3982b716, on real programs (model-run).

**Cause.** The first prediction of an image's size was the rank's own private memory.

**Fix.** That of its descendants is added, [at every try](ended-worker-blocks-all-checkpoints.md).

**Test.** `test_the_choice_of_a_tier_counts_a_ranks_workers_while_they_live` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** A walk of each rank's children in `/proc`.

**Left.** Shared memory is still left out at first. `/proc` counts it for every rank that maps it, where only one image holds it.
