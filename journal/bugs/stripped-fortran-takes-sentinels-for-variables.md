# A stripped Fortran program had its sentinels taken for variables

**Showed.** With `-fwhole-program -s`, `MPI_UNWEIGHTED` made a graph with weights, and `MPI_BOTTOM` crashed.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Only `MPI_IN_PLACE` [was guarded](hidden-common-block-sums-to-zero.md). That guard looks for a block of zeros, so it also failed once a call had written to the block's `MPI_STATUS_IGNORE`.

**Fix.** Nothing tells such a sentinel from a variable, so the rank exits and names the cure, but only where the difference matters: for weights, error codes, several statuses, a buffer too small to be real, and any buffer once Fortran has committed a datatype with absolute addresses. A block that has taken a status stays suspect. `MPI_ARGV_NULL` is known by its null character.

**Test.** `test_no_sentinel_of_a_stripped_program_is_taken_for_a_variable` in `tests/jobs/mpi/test_fortran.py`.

**Cost.** Such a binary is also stopped for a real static array of statuses or weights that holds zeros.

Reproducers: `stripped-fortran-takes-sentinels-for-variables`.
