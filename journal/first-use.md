# Trying 0.3.0 as a new user

**The question.** Do the README and the pages that it links take a stranger from the source to a real model that survives faults under Slurm?

The runs used the package of ab79adde, unpacked outside the checkout, as root. The hosts were the tests' network namespaces, with Slurm 22.05 and one file system,
on three cores of a machine whose load was 100 to 160. So no time here is a measurement. To power a host off was to cut it off, and then kill all its processes.
Each run was made once. A fresh clone of 0de0821c passed `scripts/demo`, and was installed with `cmake --install`, but did not run under Slurm.

## Runs

ROMS (45c8a58c) ran its upwelling case for 1,440 steps, with 4 ranks on 4 hosts. In both runs, all 650 variables of its 7 netCDF files
equalled a plain run's, bit for bit. Of the global attributes only `history` differed, which holds the date.

| Program | Faults | Outcome |
|---|---|---|
| ROMS, by `protect.sbatch`, with a time limit of one minute | A host is powered off, and its `slurmd` started again 7 s later | `tocsin join` brought it back, and it took over a rank |
| The same run | Another host comes back with `slurmd -b`, which reports a reboot | Slurm marked it down, and `tocsin join` failed. Once resumed, the host served in the next allocation |
| The same run | Ten time limits | It was saved and requeued each time, and completed |
| ROMS, over ssh | All four hosts are powered off, 20 s apart, from the first on. A new host is brought in after each | Three joined, and the fourth could not. The job finished on those three |
| Three small coupled programs, in C, Fortran and Python, with 6 ranks, under Slurm | One of three hosts is powered off, with a spare | The same 6 files as a plain run |

## Bugs, which are open

- With all the first hosts gone, `tocsin join` and `tocsin status` on the launcher's machine say that no job answers.
- A node that has joined counts "into the run" from its own start. In that run, one rollback was announced up to five times.
- mpi4py's suite found that null handles have no names, and that `MPIX_C_FLOAT16` is missing. [All its failures](other-peoples-tests.md#libraries-by-their-own-tests).

## Wrong guesses

The coupled job first ran as one rank, and succeeded. It looked as if `mpiexec` had lost the colons on the way to the hosts. A script that only
printed its arguments showed that `sbatch` deletes them. The script could guess where they were, but `-n 8 nice -n 5 ./model` looks just like two programs,
so the manual now says to use `--app`.

In mpi4py's `testIAgree`, an agreement seemed to end before the other rank had voted. That binary imports no `MPIX_Comm_iagree`, and uses `MPI_Iallreduce`
instead. The test starts it on different sides of a barrier at the two ranks, so each collective took the other's message.

## Where the documents misled

| They said | In fact |
|---|---|
| Under Slurm, a host that comes back can join | Not after a reboot that Slurm has noticed |
| `protect.sbatch` takes the words of `mpiexec` | Not a colon |
| The package fetches the Fortran run-time library | It does not depend on it |
| Submit `examples/protect.sbatch` | An installation has no examples |

Of 30 comments drawn at random from the files changed since 0.2.0, each read with only the two lines after it, 19 were clear. Of 10 blocks drawn from the manual,
8 were prose, and 7 of those were clear. The aim was nine in ten. These judgements are model-labelled.

## Symbols

For each package, `nm -D` and the copy relocations gave the MPI symbols that its own programs and libraries import. All are exported by our libraries for
that interface. Nothing was loaded, and dependencies were not followed. `ldd -r` agreed for PnetCDF and CombBLAS, except for a library of CombBLAS that is linked with no MPI at all.
MPICH 5's test suite was not run.

The packages: abinit, bagel, code-saturne-bin, cp2k, gpaw, hpcc, libadios-bin, libboost-mpi1.81.0, libcaf-mpich-3, libcombblas1.16.0,
libdeal.ii-9.4.1, libdolfinx-real0.5, libelpa19, libfftw3-mpi3, libgromacs7, libhdf5-mpich-103-1, libhdf5-openmpi-103-1, libhypre-2.26.0, liblammps0,
libmumps-5.5, libnetcdf-mpi-19, libopenfoam, libparpack2, libpetsc-real3.18, libpnetcdf0d, libptscotch-7.0, libscalapack-mpich2.2, libslepc-real3.18,
libsundials-nvecparallel-mpi6, libsuperlu-dist8, libtachyon-mpich-0, mocassin, netpipe-mpich2, nwchem-mpich, p4est, python3-h5py-mpi, python3-mpi4py,
quantum-espresso, trilinos, yorick-mpy-mpich2.
