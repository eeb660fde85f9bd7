# A second loss during a rebuild ended a job that had a spare for each

**Showed.** With one copy and two spares, two nodes were lost a second apart. The job ended with "node 9 has no room for 50 MiB more".

**Found by.** A model, testing as a user would.

**Cause.** The store guessed where the lost ranks would run. At the second loss the first spare held a few small shards, so it no longer counted as free, and the first node's images went to the second spare. That one then needed two columns.

**Fix.** Each rollback tells the store its placement, and the heirs follow that. Where nodes are short of memory and there is no folder, lost ranks' images wait for the placement.

**Test.** `test_a_second_loss_during_a_rebuild_finds_each_column_on_the_spare_that_runs_its_ranks` in `tests/jobs/protected_jobs/test_protect_room.py`, and one in `tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** In such a job, the rebuild no longer overlaps with the killing of the surviving ranks.
