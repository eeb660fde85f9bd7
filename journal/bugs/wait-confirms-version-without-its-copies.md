# `tocsin_wait` confirmed a version whose parity had gone with a node

**Showed.** A job lost a node, restored, and waited for `TOCSIN_IN_MEMORY`, which succeeded at once. Two more nodes were lost before the parity had been made again, and the version with them.

**Found by.** The check of the promises, rows C1 and C8.

**Cause.** The wait asked only whether the version had ever been confirmed, in whichever view.

**Fix.** It waits for a confirmation in the current view. It fails if the version cannot be coded again, after 10 s in which the root may hear of rebuilt shards. The backpressure of `tocsin_checkpoint` is as it was.

**Test.** `AWaitAfterALossEndsOnlyWhenTwoMoreNodesCanBeLost`.

**Cost.** After an eviction, that call takes as long as the new parity does. The request to the checkpoint server has one more field.

Reproducers: `wait-confirms-version-without-its-copies`.
