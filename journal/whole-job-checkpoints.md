# Checkpointing a whole job

## The problem
A [process image](process-images.md) is useless alone. The images of all ranks must fit together, with messages in sockets and rings,
collectives half done, and some ranks computing for minutes outside MPI. Only the chosen design below was built. The others were
rejected by reading the code, so there are no figures for them.

## Getting every rank to stop
| Option | Why not, or why |
|---|---|
| Stop at the next MPI call | A rank that computes holds up all the others, already parked |
| A signal handler, deferred inside the library | The handler may have interrupted `malloc`, so it can neither list the library's state nor rebuild links after a restore |
| **A thread that takes the library's lock** | It may allocate until it parks the others, and again once they run. It costs each MPI call an uncontended lock |

The thread turned out to be needed for another reason. A send completes once a socket has taken it, and that socket is gone after a
restore. If the sender then computes, or waits for a file that the receiver is to write, nobody would send the message again. So the thread does,
without delivering anything, since delivery can run the program's own reduction.

## No draining
The first seam for checkpoints, [`Engine::try_detach`](engine-seam.md), needed every link to be empty. But links already keep each frame until it is
acknowledged. So images are consistent if no rank resumes before all have parked, and one agreement after the copy ensures it. Files are shared
between hosts, so a second keeps any host from saving until all have parked. A third, before the parking, lets every host fault in its buffers first.
None has a coordinator: each host votes when its own interval has passed.

The agents had to hold nothing that belongs in a version:
- **Context ids** come from the rank's logical id and a counter in its image. That is safe only because nothing is revoked, so ULFM's revoke and agreements are refused.
- **A new link within a node** is held back during a checkpoint, or one end could be saved with its memory and the other without.
- **A spawn** that is under way makes the checkpoint start again. A roster in each version lists the spawned processes.

Shared regions are saved once each, by the first rank to name them, and restored into one file for the node. A region that is freed afterwards keeps its pages
until the next rollback, so the waste is at most one checkpoint's shared memory.

## A lasting obstacle, or a passing one
We first gave a child or a socket a fixed time. No time is right: `system("gzip …")` may take minutes and is harmless, while a socket should be reported at once.
The rule now is that the job ends when a rank has kept the same obstacle for 5 s *while making MPI calls*. Any other wait is reported, and the last checkpoint covers it.

## Stopping and draining
Both are a checkpoint after which the ranks stay parked. A stop then waits for the disk. A drained node simply leaves, and the ordinary rollback that follows loses no work.
So neither added a phase to [the recovery protocol](one-recovery.md). Hosts with ranks leave one at a time, since the store bears only two losses.

## What went wrong
- A job that had resumed from disk rolled back to *the start* if a rank died before the next checkpoint: the loaded version was not yet committed in memory. The
  history checker found it. The disk now serves whenever memory has no whole version.
- Each rollback began the interval anew, so faults that came more often than checkpoints would have prevented all progress.
- A rank that maps a window opens it through its creator's pid. That fails if the creator has just died, which would have ended the job as a lack of memory, or has been restored.
- The demo failed because `mpiexec` had inherited a pipe from its shell, which every rank then held. Protected ranks now inherit none.
- libfabric's endpoint is closed for each checkpoint, because we found no way to tell the provider's descriptors from the program's. In one run of nine its TCP
  provider leaked a socket as it closed, which we now close ourselves. That socket is known only by its address, under every provider. One
  that numbers its ports apart from TCP's, such as `verbs` or `udp`, may by chance share its port with a TCP socket of the rank, which would be closed instead.
  That was found by reading, and is not mended. Opening the endpoint again is not counted in the cost that `auto` measures.
