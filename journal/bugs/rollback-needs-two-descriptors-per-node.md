# A rollback took two descriptors for each node, on one host

**Showed.** At 512 nodes with 1,024 descriptors each, a rollback got rank 0's host evicted.
The review of version 0.1 found it.

**Cause.** Every node fetches the roster from that host, whose checkpoint server kept a connection in each direction for each.

**Fix.** The connections of each direction get an eighth of the descriptor limit (`store/streams/peers.hpp`). Outbound streams take turns, and the inbound connection
that has been quiet for longest is closed. This holds for any shard that all nodes want.

**Test.** `test_protect_many_nodes.py`.

**Cost.** None below that share. Beyond it, a stream may wait for its turn, or have to dial again.

Reproducers: rollback-needs-two-descriptors-per-node
