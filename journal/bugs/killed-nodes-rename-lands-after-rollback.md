# A killed node's rename landed after the rollback

**Showed.** A host's NFS mount stalled in a rename, and somebody killed that node. The job rolled back and ended with 0. When the mount recovered, the kernel sent the rename, and a result was destroyed.

**Found by.** A model, testing as a user would.

**Cause.** A node whose processes were known to be dead was held unable to change anything. But a request in an NFS client outlives its process.

**Fix.** Each node leaves a mark `awake.WRITER.HOST` in a journal on a file server. It goes when that tracer ends with no call under way, or when a later job's node opens the journal from a host of that name. Either has had a later answer from the server. Until then the node counts as a silent one. So its call is made harmless, or the job ends and names the file.

**Cost.** A node that is killed in one of [the rarer calls](../harmless-calls.md#what-is-left) on a file server now ends the job, as a silent one does.

**Test.** `test_a_killed_nodes_call_may_yet_land`.
