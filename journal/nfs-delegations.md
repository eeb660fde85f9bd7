# A dead NFS 4 client's delegations

**Problem.** After a host's loss of power, a rollback on NFS 4.2 waits about 90 s, where one on NFS 3 goes ahead at once. The dead client holds delegations, and the server
lets no other client write, remove or replace such a file until that client's lease is over. The job does go on, with the right files.

**What a client holds.** Linux 6.1's server listed delegations on the journal's `writer.*`, `home.*`, `disks.*`, `name.*`, `ctimes` and `orders`, and on the program's logs, tables and new outputs, even those that it only writes.

| Option | Outcome |
|---|---|
| Fence by making a new file, and not by writing to the dead node's `writer.*` | Not built. The undo would wait as long at the first output that it has to change |
| Grant no delegations: `fs.leases-enable=0` on the server | Tried once, in emulated machines on a busy host. The rollback took 27 s, against about 100 s for a like job with delegations |

So the wait stays, and the manual names the server's setting.
