# After two losses, a spare had no room for the next checkpoint

**Showed.** With three times the state as `--checkpoint-memory`, and no spill folder, a job that lost two nodes restored and then
ended at its next checkpoint.

**Found by.** The review of b32fbab.

**Cause.** A spare rebuilt one lost node's shards and was given the other's ranks, whose shards it fetched too. It kept both until
the next version was confirmed, and the root could even make it the owner of both.

**Fix.** Making the store and each kind of placement choose alike would hold only until the next difference between them. Instead
a node needs room only for what it owns. The root lays a version out anew only once the heirs have their shards, and makes them
the owners. A node that has no room for a new shard drops those that it merely fetched, waiting up to 8 s for that layout if need
be.

**Test.** `CheckpointServer.AShardThatWasOnlyReadMakesRoomForTheNextVersion` in `tests/store/server_test.cpp`.

**Cost.** New parity waits for the heirs, even if another node has rebuilt their shards first. A second rollback to the same
version may have to fetch a shard again.

Reproducers: two-losses-overfill-spares
