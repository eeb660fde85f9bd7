# Reading the library afresh

Somebody who had written none of it read `transport`, `messaging`, `mpi`, `fortran` and `include` against
MPI 3.1 and ULFM, and then tried each suspicion. The library had already passed MPICH's tests and the
history checker. The reading found no wrong data for a correct program, and no hang on a dead peer.

## What reading found

| Fault | Its test |
|---|---|
| A thread that revoked and freed a communicator left another, blocked on it, to wake in freed memory | `a_thread_frees_what_others_wait_on`, which crashed with `MALLOC_PERTURB_` set |
| Above 64 ranks, a scatterv or gatherv misplaced its data if a receiver gave the size of its buffer as its count. MPI forbids that, but smaller groups allowed it, so a program would have gone wrong only at scale. Sizes now travel ahead of the blocks | `Algorithms.VaryingBlocksMayHaveRoomToSpare` |
| Three searches were repeated, so that time grew with the square of a backlog | `bench/backlogs.c` |
| `MPI_F08_STATUS_IGNORE` and its plural were missing | `test_exactly_the_interface_is_exported` |

The three searches, in seconds for 50,000 messages (`mpiexec --bind-to none -n 4 build/bench/backlogs`).
These are single runs on a machine with twice as much work as cores, so only their magnitudes count.

| | Before | After | Open MPI 5 | MPICH 4.0.2 | The cure |
|---|--:|--:|--:|--:|---|
| Receiving in turn while one sender is far ahead | 12.2 | 0.03 | 0.12 | 62.9 | Unexpected messages are listed by source too |
| One `MPI_Waitall` for them all | 1.2 | 0.12 | 0.09 | 0.07 | It looks for a failure only after bad news |
| Sends whose requests were freed | 50.5 | 0.09 | 4.7 | 0.13 | Progress looks only at the oldest |

The old `MPI_Waitall` searched in each idle round, so its time depended on luck: another run took 10.3.

## What other people's programs found

Reading could not have found these, since by the standard most are the program's fault. Fenix, a
recovery library written on Open MPI, did not compile: it gets `size_t` from `mpi.h`. Then 3 of its 11
tests failed or hung, because it ignores a status by passing null. We returned `MPI_ERR_ARG`, its handler
let that pass, and it went on with answers that had never come. MPICH's tests could not show this, for
only in Open MPI is `MPI_STATUS_IGNORE` null.

So we put some eighty doubtful calls to Open MPI, MPICH and Tocsin, and now allow several that one of
them allows and that can have only one meaning ([the list](../docs/compatibility.md)). Two of MPICH's
tests of error detection fail for it. We still refuse what would hide a real mistake, such as an
uncommitted type, a rank outside a group, or a buffered send with no buffer.

One of mpi4py's tests led to a true violation: `MPI_Waitsome` looked at no link if some request was done
already, so it could starve a receive for ever (`waitsome_is_fair`). And our own new benchmark did not
compile, because GCC warns of an overflow when `MPI_STATUSES_IGNORE` is passed for an array parameter.

## Suspected, and found sound

A signal every 100 µs without `SA_RESTART`; memory over tens of thousands of communicators and a million
collectives; and, for messages that the receiver fetches, a random mixture of cancels, matched probes,
truncation and delays, with one thread and with three.

## Left as it is

- A short send cannot be cancelled once it has left ([flow-control](flow-control.md)).
- Posted receives are one list for each lane, so a message is compared with all that were posted before
  its own. `MPI_Testall` and `MPI_Waitany` look at every request in each call.
- A plain scatter or gather whose counts disagree can still give wrong data with no error.
