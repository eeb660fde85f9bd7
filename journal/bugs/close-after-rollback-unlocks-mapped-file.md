# After a rollback, `close` unlocked a file that was still mapped

**Showed.** A process mapped a file, locked it by `flock`, was rolled back, and closed it. Unprotected, the mapping keeps the lock. Here another process got it. So it went for a private mapping, for two, and for a removed file.

**Found by.** [The differential test](../generated-processes.md).

**Cause.** A restore mapped each file through a descriptor of its own. The kernel does not say through which open file a mapping was made, and [the tracer's notes](rollback-forgets-lock-of-mapping.md) cover only a shared mapping that comes after the lock.

**Fix.** The save asks the kernel by an experiment (`mapping_origins.hpp`). Two neighbouring mappings are joined only if they are of one open file, and `mremap` tells whether they have been.
So one page of the mapping is put beside a new page that is mapped through the descriptor. The restore then maps the region through that descriptor, locked or not, so a lock that comes after the rollback is right too.
A worker's mapping at the same address as its parent's gets the parent's descriptor.

If the descriptor was closed before the checkpoint, nothing can be asked. The lock then goes to the mappings that the tracer saw made through it, and if it saw none, to all of the file's. It used to be dropped if there were two.
A lock of `F_OFD_SETLK` names no taker. If no note and no descriptor explains one, checkpoints wait, and the job says why.

If only a command that the process has started still has the descriptor, as seeds 31 and 54 found, that one is borrowed by `pidfd_getfd`. The tracer names the descriptors with locks, so no process searches its relatives.

**What failed.**
- To guess a relative's descriptor from the lock's taker was rejected, since a wrong guess leaves the program waiting for itself.
- Under this machine's Linux 7.3, a private page that has been written joins nothing once it has been moved. So the probe is also tried in the gap that the page has left.
- To keep every such region out of a pool's shared memory broke `test_a_pool_shares_again_what_it_shared_and_no_more`, since Python's `mmap` keeps a descriptor. Only regions with locks stay out.

**Test.** `test_each_mapping_comes_back_through_its_own_descriptor` and the four after it, in `test_protect_kernel_state.py`. The differential test now maps through the descriptors that it locks, before or after the lock, once or twice, and closes them at any later step.

**Cost.** At each checkpoint, about ten system calls for each mapping of a file that the process also has open, and no stop for the tracer.

**Left.** The experiment can only prove that two are one. By reading, it proves nothing for a single written private page, for a NUMA policy, or under older kernels on FUSE and Lustre, where only the tracer's notes count.
Nor can a descriptor be borrowed before Linux 5.6, from a relative that the process may not trace, or while it has a lock of its own on that file.
A closed lock that has gone to all mappings lasts until the last is gone, even if that one was made through another open file.
