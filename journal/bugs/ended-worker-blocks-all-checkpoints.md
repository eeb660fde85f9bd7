# A worker that had ended put off all later checkpoints

**Showed.** A small rank had a worker of 80 MiB for 3 s. From then on each checkpoint was put off, for want of room for 84 MiB.

**Found by.** The outside check of 156b6758, on the store (model-run).

**Cause.** Workers were measured only for a rank's first image. After that they counted as the last image's excess over the rank's memory, which only a new image corrects.

**Fix.** They are measured at every try. Commit 156b6758 had also let a large worker end a job at its first checkpoint. So if no tier has room for a first image, its workers are left out of the prediction. To do so for every image failed: the large one then filled the store for good.

**Test.** `test_the_choice_of_a_tier_counts_a_ranks_workers_while_they_live` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** One read of `/proc` for each thread of a rank, before the pause. A rank with workers has them measured again in the pause.

**Left.** Such a first image may exceed `--checkpoint-memory`, as it always could. Later checkpoints then wait for room, which one run showed. By reading, shared memory or a nameless file that has since been freed can hold checkpoints up in the same way.

Reproducers: ended-worker-blocks-all-checkpoints
