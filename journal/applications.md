# Running third-party applications

The results are in [other-peoples-tests](other-peoples-tests.md). This is what they taught us.

## ROMS was linked with another MPI, and nothing said so

The first build succeeded, and its run was right. `readelf -d romsM` then showed `libmpichfort.so.12`,
which is not our soname. `nf-config` puts `-L/usr/lib/x86_64-linux-gnu` on the command line, our wrapper
put its own `-L` last, and `-lmpifort` found Debian's MPICH. The run had used our library only because
`mpiexec` offers it under MPICH's names. With Open MPI in that folder it would not have. The wrappers now
name their folders first and their libraries last.

## An attribute set in Fortran, read in C

MPI says that C gets the address of the number. Our Fortran library calls only the public C interface,
which had no way to say who was calling. None of the options was measured; they differ in what they leak.

| Option | Against it |
|---|---|
| Export private calls, as MPICH does | We promise to export the API and nothing else |
| Let the Fortran library box each value | It never learns that an attribute under a key of C's was deleted, so the boxes would stay for ever |
| **Flip one bit of the key** | A convention between two libraries, kept in one header |

MPICH's `attrlangf90` and `attrlangf08` try every pairing of languages and calls, and pass with the third.

## Ties in `MPI_Dims_create`

5040 is 20×18×14 or 21×16×15, with a gap of 6 either way. MPI allows both, but a model that is cut
differently sums in another order, and its results stop matching MPICH's. `topo/dims5` found 140 such
cases. Preferring the larger smallest factor left 42; comparing all factors from the smallest up left none.

## What we did not change

- **Cancelling a short send.** It would take a number for each eager message and a record at the sender,
  on the fastest path, for a feature that MPI 4 deprecates. Debian's MPICH fails the same two tests.
- **`benchrevoke` looked like a hang**, with no end after 60 s. It is 14,014 rounds of about 70 collectives,
  and ended after 157 s at a load of about 80 on 32 cores.
- **`NPmpich2 -z` does hang**, with one rank in a barrier and the other in `MPI_Finalize`. So it does on MPICH.

## Was the restarted ROMS wrong?

`cmp` found a million differing bytes between the restart files of a fault-free run and one that had lost a rank
and a node. By variable, the state was identical, and four work arrays were not. Stopping and resuming on
MPICH at the same steps reproduced our values exactly, so that is ROMS's doing.

## Timing on a busy machine tells little

At a load of 100 to 150 on 32 cores, one run each, 8 ranks on one node, our time over MPICH's:

| | LULESH | LAMMPS | ROMS | `osu_allreduce` | `osu_bcast` |
|---|--:|--:|--:|--:|--:|
| As launched | 2.4 | 6.1 | not ended in 20 s | 25 | 35 |
| Each rank under `setsid -w` | 0.97 | 1.2 | 2.9 | 0.36 | 6.9 |

MPICH's launcher makes each rank a session leader, and Linux shares the processors out by session
(autogroup), so its job had eight shares and ours part of one. Unbound, and as the median of three runs, ROMS
was still at 1.9. On a quiet machine it vanished, and ROMS took 0.82 ([the table](other-peoples-tests.md#applications)).
