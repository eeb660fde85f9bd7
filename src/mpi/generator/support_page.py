"""Renders docs/mpi-support.md."""

OPENING = """\
# What of MPI is there

<!-- Generated from src/mpi/api: the build leaves a fresh copy in build/generated. -->

Tocsin has every call of MPI 4.1, and adds the fault tolerance of ULFM. [Will my program run?](compatibility.md)
lists the binary interfaces.

## Limits

| Area | Limit |
|---|---|
| Spawning | Starts only the job's own program |
| Ports, `MPI_Comm_join` | Connect processes of one job. Another job's port gives `MPI_ERR_PORT`, and a join to it `MPI_COMM_NULL`. The root of `MPI_Comm_accept` is the process that opened the port. It fails once deaths have left nobody to connect. A process closes its ports when it leaves the job |
| Callbacks | With threads, they run without the library's lock, but for those of `MPI_Register_datarep` |
| Published names | Are known within one job. Its rank 0 keeps them, and answers while it is in an MPI call. Once that rank is dead, these calls report its death |
| Sessions | Have the process sets `mpi://WORLD` and `mpi://SELF`. None can begin after an `MPI_Finalize` at which none was open. A process with sessions leaves the job in `exit` or `exec`, so `_exit` counts as a death |
| Communicators | Each process may keep 2,000 or more, at any size of job. Without `--protect`, the processes of a host that has joined can be the first members of 16,384 in all |
| Persistent collectives | Each takes one communicator's id, and its `_init` call waits for the other ranks |
| Counts or roots that differ between the ranks of a collective | MPI forbids them. Room to spare is accepted where a block arrives whole. Otherwise a rank whose data would be wrong gets `MPI_ERR_TRUNCATE` or `MPI_ERR_COUNT`, or hangs. Later collectives on that communicator may fail or hang too |
| A collective call whose arguments are refused at only some ranks | Those ranks have not taken part, so later collectives between them and the others fail or hang. `MPI_Comm_shrink` gives a sound communicator |
| Freed requests, buffered sends | `MPI_Comm_disconnect`, `MPI_Session_finalize` and `MPI_Finalize` complete them. One that has no match is given up, once its peers have finished with the communicator. If a fault has dropped one, the disconnect reports that, as does the next flush of its buffer. A detach does not |
| Progress | Within a node, a send of 64 KiB to 2 MiB returns only once its receiver waits or tests |
| Floating-point modes | Each step of a reduction rounds as the thread that started it at some rank, and timing never decides which. An accumulate rounds as its origin |
| Partitioned transfers | The buffer is sent whole, when its last partition is ready |
| Large counts | A window's `disp_unit` must fit in an `int` |
| The tool interface | Has no variables, events or categories |
| Hardware resources | `MPI_Comm_split_type` knows the node, and gives `MPI_COMM_NULL` for any part of one |
| Errors with no communicator | Go to `MPI_COMM_WORLD`'s handler, or to `MPI_COMM_SELF`'s if only that is not fatal |

## Binaries that were built for Open MPI

`mpiexec` runs them as they are, through its own `libmpi.so.40`. That has the same calls. Its Fortran lacks the large-count forms,
spawning, `MPI_Grequest_start`, `MPI_Type_get_contents`, `MPI_Info_get_string`, `MPI_Session_get_nth_pset` and the detaching of a communicator's or session's buffer,
and its `mpi_f08` also `MPI_Buffer_detach` and the predefined attribute callbacks. The C++ bindings of MPI 2
and `tocsin/recovery.h` are not there. `MPI_Comm_split_type` by a part of a node, such as `OMPI_COMM_TYPE_SOCKET`, leaves each rank alone.

## Datatypes

A resized member sets the bounds of its struct, as the standard says and as in Open MPI. In MPICH the other members count too.
The extent of an `hvector` or `hindexed` type with unaligned displacements is rounded up, as the standard says, only if code that was built for Open MPI makes it. Otherwise it is as in MPICH.

## Windows

The members of a window that is allocated within one node map each other's memory. Any other window is served by
messages, and starts a thread in each member, so that a rank that computes holds up no other. Those windows take the locks
of `MPI_Win_lock_all` at first access. An access to a dynamic window is not checked against what is
attached. The memory model is unified, and hints change nothing.

## Files

Every rank needs the file at the same path. Where each node caches it, as on NFS or FUSE, writes are synchronous, and
reads go to the server, up to 128 KiB ahead for a file that is only read. Atomic mode and the shared pointer use `fcntl` locks. Where those may not
reach other nodes, as on FUSE or with NFS's `nolock`, rank 0 serves a lock from a thread. So it does for a file that was open when a protected job was restored. Without `--protect`, an access in atomic mode takes that lock on any file system. Any member's death fails that lock. The pointer makes a hidden file beside the data (beside rank 0's symbolic link, if only that folder can be written to), which stays if the
job is killed before `MPI_File_close`. If the ranks share the file but not that folder, rank 0 serves the pointer, like that lock. In a folder that cannot be written to, only the ordered calls and seeks can move it. Under `--protect`, `MPI_File_open` makes it for every file that several ranks open. `MPI_File_close` syncs the file. If it fails for a fault, the last survivor to call it removes the hidden file. A nonblocking call does its work before it returns. The hints are
`collective_buffering`, `cb_buffer_size` and `cb_nodes`. NFS has run only in emulated machines; Lustre and GPFS are untried.

## Fortran

`mpif.h`, `use mpi` and `use mpi_f08` have every call that is not listed below, and
`use tocsin_recovery` has [repair and checkpoints](recovery.md). They work with [other compilers](installing.md#other-compilers) too.
`MPI_SUBARRAYS_SUPPORTED` is false, so give nonblocking calls contiguous arrays.
A binary that was built with MPICH's `mpi_f08` runs too. There an array section with gaps works in blocking calls
and in nonblocking sends and receives; in any other call it ends the job with a message.
`mpifort` leaves out `-fwhole-program`, which would hide the common blocks that a program shares with the library.
A stripped binary that does hide them is stopped with a message at an argument that cannot be told from a sentinel such as `MPI_IN_PLACE`.

## Names

Each call has its `PMPI_` twin, and those for faults also go by `MPIX_`. In Fortran, only `mpi_f08` has the large-count forms.
The calls that MPI 3 removed, such as `MPI_Address` and `MPI_Type_struct`, are there, and so are those of MPI 5's standard ABI. These exist only in C:

"""


def page(chapters):
    whole, single = [], []
    for chapter in chapters:
        calls = [call for call in chapter.calls if not call.is_large]
        only_in_c = sorted(f"`MPI_{call.name}`" for call in calls if "c_only" in call.flags)
        if len(only_in_c) == len(calls):
            whole.append(chapter.title)
        else:
            single += only_in_c
    return OPENING + "".join(f"- {line}.\n" for line in [*whole, ", ".join(single)])
