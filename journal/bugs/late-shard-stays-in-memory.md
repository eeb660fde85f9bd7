# A shard that came late stayed in memory

**Showed.** A rank published a shard of an abandoned version after two later versions had been confirmed. Its node kept that until the next confirmation.

**Found by.** The simulator, with seed 3723, once a resumed job wrote its version again.

**Cause.** A node turned away only shards of abandoned versions, and a version below the committed one does not count as such.

**Fix.** It also turns away those that are older than the confirmed version.

**Test.** `AShardThatComesAfterANewerVersionIsConfirmedIsNotKept` in `tests/protocol/checkpoints/simulation_test.cpp`.

**Cost.** None.
