# On NFS, two hosts can both win the claim to one undo

**Showed.** Never for certain. It came up in the search for [one false "somebody else has changed"](../suspicions/false-change-on-nfs.md), which it could explain.
Two hosts would undo the same records at once, and each take the other's work for somebody else's.

**Found by.** Reading the undo after that failure in CI (model-run).

**Cause.** The claim was an `open` with `O_EXCL`. An NFS server knows a repeated exclusive creation by its verifier, and answers it with success.
Linux makes the verifier of the caller's pid and the ticks since boot. Hosts that boot together from one image can share both, and all hosts claim at the same moment.

On the guests' NFS 3, an existing file was given the times in which the server stores a verifier, for a coming tick. `O_EXCL` then succeeded in 2 of 16 tries that aimed at that tick,
and in none of 8 with another tick. Two guests' tracers had the pids 162 and 163. In a race of three clients with one pid, about 80 names on each of three servers, no name was won twice.

**Fix.** On NFS the claim is a symbolic link with a random text (`undo/claim.cpp`), which has no verifier. A host whose call was sent twice knows its link by the text.
The claims in the kept folder had the same mistake.

**Test.** `tests/snapshot/files/test_claims.py`, in which a preloaded library stands in for the server.
