# MPI_Wtime stood still under -fdefault-real-8

**Showed.** A program with `mpif.h`, built with that flag, timed a sleep of 1 s as 0.

**Found by.** The review of b32fbab.

**Cause.** The header declared the clock's functions as DOUBLE PRECISION, which the flag widens to 16 bytes.

**Fix.** All three Fortran interfaces declare them with kind 8.

**Test.** `test_the_clock_is_right_when_default_reals_are_widened` in tests/jobs/mpi/test_fortran.py.

**Cost.** None.

Reproducers: wtime-with-default-real-8
