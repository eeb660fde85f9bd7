# One host with more room ended a job whose other hosts used the folder

**Showed.** Three hosts had no room for checkpoints, and a fourth had plenty. The first checkpoint ended the job with "node 3 has no room for 33 MiB more".

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Each host chose its tier alone. The roomy one kept its images in memory, and the others had to hold their parity.

**Fix.** The vote after parking tells whether any host has reserved in the folder, and the others then move their reservations there. If a version finds no room for its parity, as when only spares are full, it is taken again in the folder, and so are the rest until the next rollback.

**Test.** `test_a_node_with_room_follows_full_ones_to_the_folder` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** The fullest host sets the tier for all. The others make their drafts while the ranks are parked.

Reproducers: roomy-node-ends-job-in-folder-tier
