# `MPI_IN_PLACE` gave a sum of 0 in a Fortran library that Python had opened

**Showed.** With no fault, `MPI_Allreduce(MPI_IN_PLACE, ...)` succeeded with a sum of 0 in a library that was opened without `RTLD_GLOBAL`, as an f2py module is: in the first such library under Open MPI's interface, and from the second on under ours and MPICH's.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Fortran's sentinels are addresses in common blocks, and each library defines its own copy of those. Our library was bound to one copy, and took the others for buffers.

**Fix.** The library that `mpiexec` preloads defines the blocks too. It is in the global scope from the start, so every later library is bound to one copy.

**Test.** `test_libraries_that_python_opens_can_reduce_in_place`, for all three interfaces.

**Cost.** None.

**Left.** A copy that the dynamic linker never sees, as with `-fwhole-program`; a library with `-Bsymbolic` that is opened [after the first call](symbolic-fortran-library-sums-to-zero.md); and a program that runs without `mpiexec`. The call gets only an address, and nothing tells it from a real buffer's. That is a [known issue](hidden-common-block-sums-to-zero.md).

Reproducers: `fortran-plugin-in-place-sums-to-zero`.
