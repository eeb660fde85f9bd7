# A host that reached only one peer got healthy hosts evicted

**Showed.** A wrong route left one of six hosts a single peer. A healthy host was evicted after 13 to 18 s, and with one-way cuts several were, while the faulty one stayed.

**Found by.** The outside check of 3982b716, on hosts (model-run). Its reproducer is `node-that-reaches-one-peer-gets-healthy-ones-evicted`.

**Cause.** A path is judged only while its pings are answered, and these pings had to be relayed. Each went through another neighbour, of which only one worked. So most dead paths had no verdict at any moment, and the one that had looked like a fault between a pair.

**Fix.** Each end tells the other which relay it hears through, and the other keeps to that. A node that knows none for a peer names one that serves another peer, since on a sparse overlay the peer may never try it. All the dead paths are then measured, and the rules of blame needed no change. Two simpler tries failed in the simulator. Answering through the relay that was last heard cured only cuts of both ways. Counting silent paths against a node changed no outcome.

**Test.** `ANodeThatReachesOnlyOnePeer.GoesAlone`. Of its 32 scenarios 18 failed before. None of 320 did afterwards.

**Cost.** One byte in each control datagram, and one more copy of those that take a detour.
