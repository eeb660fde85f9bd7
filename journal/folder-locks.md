# One job in a checkpoint folder

**Problem.** Two jobs in one folder remove each other's checkpoints. But a lock must not outlast its job: a requeued job has to get in
while a node of its last run is frozen somewhere, with all its files open.

| Option | Why not |
|---|---|
| One `flock`, held by one node | No node is special. It is also local to each machine under NFS's `nolock` and Lustre's `localflock` |
| An `flock` for each node | An evicted node holds its own for ever |
| `flock` on the folder itself | NFS does not pass it to the server |
| A lease alone | Every restart after a crash would wait, and a suspended job would lose its folder |

So each node has a file that is both locked and renewed; `store/disk/lock_files.hpp` has the table of what a new job concludes. A lock that is free proves
a death only if it was taken through the same mount of the same kernel, which the file names. A lease is judged by whether the file's
time changes while the new job watches, so no clocks are compared.

**Fencing.** The survivors remove an evicted node's file, and a new job removes those whose lease has run out. Before each operation the store opens
the folder and looks for its own file in it. Without that it removes nothing, and it writes only if the folder has no checkpoints, or is
still held by other nodes of its job. A node that is paused between this look and its write can still add a part to its own flush, which harms no other.

**Stalled disks.** The lock is taken and renewed on threads of their own, so a frozen disk can still be read, and an exit still lets go of `flock`.
A renewal that is held up is reported like any wait for the disk.

**A disk in each machine.** A folder then has one lock, so a suspended job looks like one frozen node. The new job's nodes therefore announce the locks that they find
held, and count them all. A job that runs on only a few of a suspended job's machines cannot tell, and takes those folders after 8 s. The old job's flushes there then fail, and say why.

**A lock that outlives its host.** A file server keeps the `flock` of a client that has lost power, so a held lock counts only on the host that took it, and the
new job's nodes pool those. See [the bug](bugs/dead-client-keeps-its-folder.md) for the options.
