# After a death in a job's first restore, all later checkpoints were void

**Showed.** A rank died while the checkpoint was read from disk, and one agent's report was late. The next 49 checkpoints succeeded, and none was confirmed.

**Found by.** A model, testing as a user would.

**Cause.** The interrupted search went on. The second restore found its shards in memory, and took a stamp from the clock. The search then ended, and began its branch at a later time, which voided that stamp and all that followed.

**Fix.** A server lists no shards for its ranks while a search is open. And a save keeps its stamp above the newest branch.

**Test.** `NoShardsAreListedUntilASearchHasBegunItsBranch` in `tests/store/server_test.cpp`.

**Cost.** Such a restore waits for the end of the search.
