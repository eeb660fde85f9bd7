# A host that had lost power kept its job from resuming

**Showed.** The only host of a job lost power, with the `--checkpoint-dir` on NFS. On any other host the same command was refused, since the folder was
"held by a job that is running": on NFS 3 until the dead host booted again, and on NFS 4.2 for the server's lease of 90 s.

**Found by.** The first runs on real NFS, in emulated machines.

**Cause.** Lock files that are locked but not renewed were taken for a suspended job's. A file server keeps a dead client's `flock`, so a dead job looks just the same.

**Fix.** A held lock proves life only to the kernel that took it, which the file names by its boot id. Each node of the new job counts those of its own host, and the nodes pool them.

| Option | Why not |
|---|---|
| Wait until the server drops the lock | NFS 3 never does |
| Distrust `flock` on NFS only | Any file server has to keep a silent client's locks for a while, and a requeued job that is refused once has failed |
| Ask the holder's host, by connecting to a port that the file names | It would tell the two cases apart from anywhere. But it needs one more open port on each node, and a route between two jobs' hosts. [Built later](suspended-job-loses-its-folder.md), on the node's own port |

**Test.** `test_an_flock_that_outlives_its_host_keeps_no_job_out` in `tests/jobs/protected_runs/test_checkpoint_folder.py`, where the test holds the lock in the server's place.
The failure and the fix were also seen on real NFS 3 and 4.2.

**Cost.** A suspended job now keeps its folder only from a job that runs on most of its hosts. A job on other hosts takes the folder and fences the old one, as it always did where `flock` is local to each machine.
A resume past a dead host's lock waits for the lease twice, in `mpiexec` and in the nodes: 16 s.
On real NFS 3, a job that was suspended on two hosts kept its folder from a second run on those hosts. A run on another host took a suspended job's folder and finished with the right files; the old job woke meanwhile, and ended as fenced.
