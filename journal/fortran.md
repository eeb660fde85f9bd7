# Fortran bindings: one function behind three interfaces

## The problem

The coastal models that people run use `mpif.h`, `use mpi` and `use mpi_f08` between them, and Debian's
ScaLAPACK tests are binaries that ask for MPICH's Fortran library by name.

## Options, weighed on paper

| Design | Cost |
|---|---|
| A Fortran wrapper for each call of `mpi_f08`, over descriptors (`MPI_SUBARRAYS_SUPPORTED`) | A second generator, and a datatype built on the fly for each strided array |
| **Interfaces only, and one C++ function for all three** | Nonblocking calls need contiguous arrays, as they always did with `mpif.h` |

An `mpi_f08` handle is a type that holds one integer, its status has C's layout, and gfortran passes a
missing `ierror` as null. So what the three interfaces pass is the same to the byte, and the modules hold
nothing but declarations. Nine calls are written by hand, for callbacks, attributes and
`MPI_Buffer_detach`; the table gives the rest.

The common blocks and the predefined attribute keys are MPICH's, so its `mpif.h` binaries run unchanged.

## What went wrong

- Spelling one constant by another (`MPI_ERR_PROC_FAILED_PENDING=MPIX_…`) ran past column 72, which only
  a fixed-form test noticed. The generator now writes numbers.
- Meson tries `mpic++`, `mpicxx` and `mpiCC`, and takes the highest version among them. On a machine with
  Open MPI it found us for C and Open MPI for C++, until we shipped `mpiCC` too.
- By default Meson asks pkg-config for Open MPI before it looks at `PATH`. Where Open MPI's development
  files are installed, a project needs `method: 'config-tool'`.

## Binaries that were built with MPICH's `mpi_f08`

ADCIRC, built for Debian's MPICH, read its mesh and then died for want of `mpi_allreduce_f08ts_`. MPICH's module passes array descriptors,
and leaves handle constants and `==` to the library. Those symbols are now generated too, as a thin layer over our own functions.
A section with gaps is copied for a blocking call, which suits every datatype and reduction. A nonblocking send or receive gets a datatype
made for it. Nonblocking collectives would need the copy to outlive the call, so they end the job with a message instead.
