# On NFS 4, a dead host holds up a rollback

**Showed.** After a host's loss, the rollback waited about 90 s.

**Found by.** An earlier check (model-run).

**Cause.** The host held a delegation on a file that goes back, since the program had opened it for reading. The server waits for that host's lease to end.

**Fix, in part.** At the start of each burst of writes through an `O_RDWR` descriptor, the tracer opens the file with `O_WRONLY` and `O_DIRECT`, and closes it. The client then returns its delegation, and asks for no other. That covers Fortran's and HDF5's outputs.
Without `O_DIRECT`, Linux 6.1's server granted a new one at once.

**Test.** `test_a_host_holds_no_delegation_on_a_file_that_goes_back` in `test_protect_nfs_delegations.py`. It lists the server's delegations. A rollback after a loss was not timed again.

**Cost.** That open and close, once in each burst, on NFS 3 too.

**Still open** (that test's case `read back`). A host gets a delegation whenever the program opens the file for reading, and keeps it until it next begins to write through an `O_RDWR` descriptor. A mere reader cannot know that some node will write the file.
To ask for none, every `open` would have to get `O_DIRECT`, and a second call to clear it. A Linux server with `fs.leases-enable=0` grants no delegation.

Reproducers: nfs4-rollback-waits-for-lease
