# Generating the MPI entry points from one table

## The problem
The library has about 300 calls. Each needs a prototype, a `PMPI_` twin, argument checks whose messages
name the argument, a lock, an error handler and an export; Fortran needs the same three more times. Written
by hand, these drift apart, and the few lines that are a call's own drown in them.

## What we chose
One row for each call (`src/mpi/api`, under 400 lines with the comments), and about 500 lines of Python that write the
header and 3,000 lines of entry points. A parameter has a *kind*, such as `source` or `logical`, not a C
type: the kind says how to check it, what the implementation receives, and what it is in Fortran.

We weighed two other forms, and built neither.

- **C++ templates or X-macros** need no second language. But `mpi.h` must be plain C that FindMPI and
  people can read, and Fortran interfaces cannot come out of the C preprocessor in any legible way.
- **The MPI Forum's own description**, which MPICH reads, covers every call. It knows nothing of which
  calls we have, nor of our checks, so a second table would have been needed beside it.

The generator also writes the prototypes of the hand-written functions. So a row without a function fails
to link, and nothing can be declared or exported that is not implemented.

## Failures: returned or thrown
Exceptions make the cleanest bindings. But the figure that matters most is how soon a survivor leaves its
call, and it meets its first failure with the unwinder cold. Both paths exist in the library, so one program
compares them: `MPI_Recv` on a revoked communicator, which returns its failure, and `MPI_Recv` from an
invalid rank, which throws and formats a message.

    mpicc -O2 bench/communicators.c && mpiexec -n 4 ./a.out 30

| µs, median of 5 runs (range) | Returned | Thrown |
|---|---|---|
| A process's first | 5.6 (3.9 to 6.4) | 102 (39 to 197) |
| Later ones | 0.15 (0.12 to 0.22) | 4.9 (3.4 to 5.7) |

The machine was shared, with a load near 115 on 32 cores. With 8 ranks on a core, first throws would add
from 0.3 ms up to the last survivor's time. So deaths and revokes are returned, and only a caller's mistakes are thrown.

The program's own handler is called after the lock is released and every local is destroyed. Fault-tolerant
programs leave their handlers by `longjmp` or by throwing, and go on to call `MPIX_Comm_shrink`.

## What an entry costs
The same benchmark on one rank; ns, median of 7 alternating runs.

| | `MPI_Comm_rank` | `MPI_Send` to `MPI_PROC_NULL` |
|---|---|---|
| At first | 8.0 | 24.5 |
| With the lock and the predefined communicators inlined (9f37f5b) | 5.0 | 14.9 |
| MPICH 4.0.2 | 4.3 | 8.0 |

We had assumed that the compiler would inline a small template. In a file of 300 entry points it did not.

## Error codes are classes
MPICH packs an index to its message into each code. Many ULFM programs, however, compare a returned code
with `MPIX_ERR_REVOKED` directly. So our codes are the classes, and `MPI_Error_string` adds the detail of
the latest failure of that class. The price: after two different mistakes of one class, only the second is described.

## What checking found
`tests/jobs/mpi/test_binary_interface.py` compiles every constant against both headers, and redeclares each of
our prototypes after MPICH's. It found three MPI-1 calls in which MPICH lacks `const`, which changes no binary.
It could not see that MPICH has the handle conversions only as macros, so that a binary which called ours
would not load there. Our header now has the macros as well as the functions.

Other people's tests, built outside the repository and run on one or two local nodes:

| MPICH 3.4.3's `test/mpi` | Pass | Need calls that we lack | Other |
|---|---|---|---|
| comm, group, attr, errhan, info, init | 79 | 1 | One tests a launcher's time limit |
| spawn, threads/comm, threads/spawn | 28 | 13 | |
| errors/comm, errors/group, errors/attr | 20 | 1 | 9 fail |
| ft | 19 | | 3 fail |

Of the nine, five expect communicators to run out, and we have far more than MPICH: four met our time
limit on a loaded machine, and one counted that as an error. (One process alone got 1,064,952, then a clear error, and more again once
it had freed them.) The other four expect a mistake on one communicator to reach another's handler.
MPICH marks all three `ft` tests as expected failures too. Two sum their error counts over a communicator with a dead
member, and one checks the result of a reduction that failed.

ulfm-testing's `stress/pingpairs` showed that we gave a handler `MPI_ERR_IN_STATUS`, where the standard
promises the failed request's own code. Its `api/revoke` found the bug described in
[communicator-creation.md](communicator-creation.md). Both pass now. Beware of its `stress/connect_accept`, in which every child spawns three more.
