# A rank that spawned kept its checkpoints from being taken

**Showed.** On one core, with an agent of real-time priority, each try at a checkpoint stopped a task farm for 5 s and failed.

**Found by.** A model, testing as a user would.

**Cause.** A spawn is sent back while ranks park, and is asked for again. The answer was there before the rank would have slept, and a wait gave way to the checkpoint's thread only after its first round.

**Fix.** Every wait gives way before its first round too, which covers any loop that retries.

**Test.** `test_a_rank_whose_spawn_is_sent_back_at_once_lets_itself_be_parked`.

**Cost.** One load of a word in each wait.
