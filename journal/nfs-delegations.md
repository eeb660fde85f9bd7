# A dead NFS 4 client's delegations

**Problem.** After a host's loss of power, a rollback on NFS 4.2 waits about 90 s, where one on NFS 3 goes ahead at once. The dead client holds delegations, and the server
lets no other client write, remove or replace such a file until that client's lease is over. The job does go on, with the right files.

**What a client holds.** Linux 6.1's server listed delegations on the journal's `writer.*`, `home.*`, `disks.*`, `name.*`, `ctimes` and `orders`, and on the program's logs, tables and new outputs, even those that it only writes.
That server grants one to any open that can read, so nearly all came from the tracer's own opens.

| Option | Outcome |
|---|---|
| Fence by making a new file, and not by writing to the dead node's `writer.*` | Not built. The undo would wait as long at the first output that it has to change |
| Grant no delegations: `fs.leases-enable=0` on the server | Tried once, in emulated machines on a busy host. The rollback took 27 s, against about 100 s for a like job with delegations |
| Have the tracer keep outputs open only for writing | Not built. A client that has a writer [ignores other hosts' changes](bugs/reopened-file-is-stale-on-nfs4.md) |
| **The tracer opens with `O_DIRECT`, and then clears the flag** | The client then asks for no delegation. With a program that appends to logs, the dead client held none on any output, and the ranks ran again within the 45 s that were allowed |
| **Make the client hand back what the program's own `O_RDWR` open got, by a passing `O_WRONLY` open** | [Built](bugs/nfs4-rollback-waits-for-lease.md), for the start of each burst of writes |

So the wait stays only for a file that the program itself has opened for reading on the lost host, and has not written through that descriptor. The manual names the server's setting.
