# A late worker of a protected job got no communicator

**Showed.** A protected job of 128 nodes spawned short workers, twelve at a time. After 24,584 of them, one failed in `MPI_Comm_dup` with "too many communicators are in use". That was seen in the one run that got so far.

**Found by.** The outside check of 3982b716, on scale (model-run).

**Cause.** A protected process's ids are made from its serial number, which is never reused, and had to fit the board's table of revokes.

**Fix.** They need not, since a protected job revokes nothing. The limit is now 2³² divided by the number of nodes.

**Test.** `Board.TheMillionthWorkerOfAProtectedJobHasAnIdThatIsNotRevoked`. The reproducer, run once, ended with 0 after 24,700 workers. That alone proves little, since single spawns [no longer all go to one node](single-spawns-all-go-to-one-node.md).

**Cost.** None.

Reproducers: late-spawned-worker-gets-no-communicator
