# A checkpoint that compressed could not resume on fewer diskless hosts

**Showed.** A run of eight hosts was refused on two for lack of room, though one with random state of the same size resumed.

**Found by.** The outside check of a61e0e5b, on the core (model-run).

**Cause.** `expand` took its buffer from the pool alone. Other shards that a restore needs may go to a nameless file in the folder.

**Fix.** It takes its buffer as they do.

**Test.** `test_images_that_were_compressed_are_expanded_into_the_folder_if_memory_has_no_room` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** None.

Reproducers: compressed-checkpoint-needs-room-to-resume
