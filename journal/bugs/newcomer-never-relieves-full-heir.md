# A newcomer never relieves an heir that has no room for checkpoints

**Showed.** A job kept one copy, and lost more hosts than it had spares. An heir then ran the ranks of two nodes, and had no room for their next checkpoint. Hosts joined, but took no ranks. The job ran on, named its wait, and saved nothing more.

**Found by.** The outside check of 32ee6487, on the core (model-run), in 20 of its 50 jobs with one copy, of which one was looked into.

**Cause.** By reading, ranks move to a newcomer only at a checkpoint, and that is what the heir cannot take. Before [a lack of room stopped ending such jobs](host-that-rejoins-ends-one-copy-job.md), many ended instead.

**Fix.** None has been tried. A rollback to the last checkpoint could move them, at the cost of the work since.

**Test.** `test_a_host_that_comes_back_relieves_an_heir_that_has_no_room_for_checkpoints`, in `tests/jobs/protected_jobs/test_protect_one_copy.py`, is expected to fail.
