# The last resort could evict all holders of a fresh checkpoint

**Showed.** The author of the last resort noted it as a limit, and the simulator then showed it: nine nodes, of which three sit behind a bad uplink and hold all copies of a version that has every node's vote.
The nodes' reports still named the version before it, and the three were evicted. Also, a bad port was kept for the sake of a version that was already beyond repair.

**Cause.** The guard judged by inventories that are up to a second old, and Paxos may take any time to choose the view. A version that is committed
in between survives the loss of two nodes, but the last resort may evict more.

**Fix.** A commit needs every node's vote. So before a proposer blames anybody, it has its own store cast no further vote, and asks what that has last voted for.
Nothing newer can then be committed, and the guard protects that layout too. The store stays frozen until it has been told of the next view. One always follows,
because the proposer is the first to accept its own proposal. No timing is involved. A version that is lost even with all members no longer protects its holders.

**Test.** `BadRack.*` in `checkpoint_guard_test.cpp`, and `OneFrozenServerStopsCommitsAndKnowsWhatCameBefore`.

**Cost.** An eviction for a bad path comes up to 0.5 s later. No format changed.

Reproducers: none
