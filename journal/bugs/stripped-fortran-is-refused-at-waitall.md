# A correct stripped Fortran program was stopped at its first `MPI_Waitall`

**Showed.** A program with a static array of statuses, built with `-fwhole-program -s`, was refused. It runs on 0.3.0.

**Found by** a check of the fixes from outside (model-run).

**Cause.** [The guard for hidden sentinels](stripped-fortran-takes-sentinels-for-variables.md) cannot tell an array of zeros from `MPI_STATUSES_IGNORE`.

**Fix.** `mpifort` leaves out `-fwhole-program`. The common blocks are then exported, and every sentinel is known.

**Not taken.** Writing the statuses, as 0.3.0 did, overruns a real `MPI_STATUSES_IGNORE` into the variables behind it. `bind(C)`, `volatile`, `target` and `DLLEXPORT` were tried on the block, and gfortran hid it with each.

**Test.** `test_mpifort_keeps_the_sentinels_of_a_stripped_whole_program_known` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** What that flag would have gained, which was not measured.

**Left.** Such a binary is still refused if it was built without this `mpifort`, as by that of 0.3.0. It must be built again.

Reproducers: `stripped-fortran-is-refused-at-waitall`.
