# `MPI_IN_PLACE` came to give 0 in a Fortran library that was linked with `-Bsymbolic`

**Showed.** A regression of [the shared copy of the sentinels](fortran-plugin-in-place-sums-to-zero.md), before any release. The sum was 0, with no fault.

**Found by.** An independent tester of that fix.

**Cause.** Such a library keeps to its own copy of the common blocks. Ours used to be bound to that, and was now bound to the preloaded one.

**Fix.** At the first call that could have a sentinel, the copies of such libraries are looked up, and an address in one counts as that in the shared block.

**Test.** `test_libraries_that_python_opens_can_reduce_in_place[symbolic-*]`.

**Cost.** A look at an empty list for each buffer or status of a call from Fortran or through Open MPI's interface.

Reproducers: `symbolic-fortran-library-sums-to-zero`.
