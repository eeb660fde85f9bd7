# `MPI_Alloc_mem` ignored the alignment that was asked for

**Showed.** With `mpi_minimum_memory_alignment` at 4,096, the memory was aligned to 64.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** The call did not read its info.

**Fix.** It obeys that key. `MPI_Win_allocate` gives whole pages, and no more than that.

**Test.** `aligned_memory` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.

Reproducers: alloc-mem-ignores-alignment
