# A second call of `tocsin_restore` in a Fortran file failed

**Showed.** With gfortran, every call after the first in a source file returned `TOCSIN_ERR_USAGE`. So a restore in two steps could not be written, and a call that only a recovery reaches ended the job.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The module declared it through an abstract interface. gfortran 11 and 12 then lose the `value` attribute after one call, and pass the communicator's address.

**Fix.** Ordinary interface bodies.

**Test.** `test_the_recovery_module_passes_strings_both_ways` now restores twice.

**Cost.** None.

Reproducers: `second-fortran-restore-call-is-miscompiled`.
