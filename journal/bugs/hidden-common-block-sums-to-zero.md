# A hidden common block made MPI_IN_PLACE a buffer of zeros

**Showed.** A Fortran program built with `-fwhole-program` summed zeros in `MPI_Allreduce(MPI_IN_PLACE, ...)`, with status 0. So did a library with `-Bsymbolic` that was opened after the first Fortran call.

**Cause.** The sentinel is an address in a common block, and those objects have a private copy of the block. Only copies in `-Bsymbolic` libraries were sought, and only once.

**Fix.** Every loaded object that calls MPI from Fortran is searched for the blocks: among its exports, and else in its file's symbol table. The search is repeated when the dynamic linker's count of loads has changed.
If such an object is stripped, a collective's buffer that lies in its `.bss` and looks like the sentinel's block cannot be told from it. The rank then exits, and names the cure.

**Not taken.** Making the modules' sentinels `bind(C)` variables survives stripping. But `use mpi` and `mpif.h` would then have different addresses, and a profiler that learns the address from one of them would take the other's for a buffer.

**Cost.** One `dl_iterate_phdr`, which stops at the first object, in each Fortran call with a buffer or a status. A stripped object with hidden blocks is stopped even when its zeros are a real buffer.

**Left.** In a stripped object with hidden blocks, the other sentinels, such as `MPI_BOTTOM`, were [still taken for variables](stripped-fortran-takes-sentinels-for-variables.md).

**Test.** `test_a_hidden_common_block_is_found_or_if_stripped_is_refused` and `test_a_library_with_its_own_common_block_may_be_opened_late` in `tests/jobs/mpi/test_fortran.py`.
