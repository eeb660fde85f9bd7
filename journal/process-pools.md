# Locks, shared memory and process pools

**The problem.** A `tqdm` progress bar makes a `multiprocessing.RLock`, which is a POSIX semaphore that is unlinked at once. The first checkpoint ended the job for
"a writable shared mapping". A process pool met three more refusals: the rank has children, they share memory, and each has copies of the MPI library's sockets.

## Memory with no name

| Who holds the bytes | |
|---|---|
| The tracer, once for the family | It cannot open the file: `/proc/PID/map_files` needs privilege |
| One member's image | Members may have mapped different parts, so the tracer would have to divide the file among them |
| **Each image that maps it** | Chosen. All are parked, so the copies agree. A pool of N stores N + 1 copies, as it does of all memory that it has inherited |

A restore makes one file for each inode, before it forks. Memory that is mapped only once comes back as anonymous shared memory, which needs no descriptor.

That no other rank has the memory is proved by one search of `/proc/*/maps` and `/proc/*/fd`, which the tracer makes for all its ranks. A process remembers the result.
A mapping shows no count of links, so a file on a disk that is no longer open may still be an output under another name. That stays refused.

## The library's part of a forked child

| To find its descriptors | |
|---|---|
| Close them in a `pthread_atfork` handler | Another thread may be changing the list. A pool forks from its own thread while the main one is in MPI |
| Take the library's lock for the fork | Deadlocks if a callback or a signal handler forks |
| Compare with the rank's at the checkpoint | Misses a socket that the rank has closed since |
| **Mark each open file description**, by `F_SETSIG` | Chosen. Parent and child share the mark, so it may even be set after the fork |

A child may use a window's memory, so the restored rank sends its children the new place of each shared region.

## Children that compute
Only `dlopen` needs a process to be waiting in a system call. A forked child has the code already, and so has any process after its first checkpoint. These are now parked anywhere outside the vDSO.
A new child is still waited for at first, since most are commands that end in a moment.

## Not done
A socket between two members is refused unless each has both ends of the pair, as after a fork. So Python's `forkserver`, the default from 3.14, leaves a job without checkpoints while its pool exists. The job says so after 10 s.
([That has since been mended.](bugs/python-manager-prevents-checkpoints.md))
So do the sockets and devices that a child has inherited from libfabric.
