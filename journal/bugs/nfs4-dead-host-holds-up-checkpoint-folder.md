# On NFS 4, a dead host held up the checkpoint folder

**Showed.** A host of a resumed job lost power. A later SIGTERM took 92 s to save the job, where Slurm allows 30.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The dead client held [delegations](../nfs-delegations.md) on the part, the lock and the marks that it had read. A removal of one waited for that client's lease.

**Fix.** The store and the launcher open the folder's files in the way that asks for none, as the tracer does.

**Test.** `tests/jobs/in_guests/test_protect_nfs_delegations.py`.

**Cost.** One `statfs` for each such open.

**Left.** A rank that reads its own image from the folder may still get one on that image.

Reproducers: nfs4-dead-host-holds-up-checkpoint-folder
