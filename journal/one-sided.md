# One-sided communication

Version 0.1 had only shared-memory windows, so PETSc would not configure and no coarray program would link.
The code is in `src/messaging/one_sided`, and the checks of arguments and epochs in `src/mpi/windows`.

## Two kinds of window

A window that is allocated within one node is **mapped**: the origin copies, and takes a spin lock in shared memory for an
atomic. Every other window uses **messages** on its private communicator (`command.hpp`). Ordinary sends were chosen over new frames
because they already resend, check, honour a revoke and come back from a checkpoint. Nothing was added for `--protect`.

Within a node, `process_vm_writev` could reach a window of `MPI_Win_create` without the target's help. We did not do that:
the target could not stop such a write once it had reported an error and freed the memory, which promise 3 forbids.

A link writes a long record to its destination before it has checked the checksum. A receive buffer is undefined until then,
but a window may be read at any time. So the target stages data, in pieces of 512 KiB. It copies what a get fetches too: a link
may read a buffer again to resend it, and a put in between would make a sound port look corrupt.

## A target that computes

| Option | Why not, or why |
|---|---|
| Progress only inside MPI calls | A lock on a rank that computes waits for as long as it does |
| A thread that always waits in the engine | It is the leader, so each of the program's calls must wake it, and gets its messages second hand |
| A thread that leads only while the program is away | The first call after each spell of computing waits for the thread to wake and step down |
| A signal or a timer in the program's thread | It interrupts the program's system calls, and the engine allocates |
| **A thread that watches without leading** | Chosen. It polls the epoll descriptor itself, which consumes no event, so there is nothing to hand over |

These were weighed on paper; only the last was built. The thread starts with the first window that uses messages, and until then the
library takes no lock. It advances only windows, so a user-defined reduction never runs on it.

## What a death does

The first design let epochs between living ranks go on. It needed a refusal for locks, and still hung in two cases: an origin that waits for
a rank whose `MPI_Win_free` has failed, or whose `MPI_Win_create` has. Both ranks are alive, and neither will answer. Each cure was
a further agreement or revoke. One rule replaced them: any member's death fails the whole window, as it fails a communicator's
collectives. Whoever gives up has seen a death, and so everybody else will.
