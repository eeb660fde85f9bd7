# `MPI_Cancel` put a freed request's handle back

**Showed.** In a binary for Open MPI or the standard ABI, the handle was not null after another thread had waited for it.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The front ends stored every argument that is passed by address again.

**Fix.** They do not for the calls that never change their handle.

**Test.** `tests/programs/third_party/open_mpi_oddities.c`.

**Cost.** None.

Reproducers: `cancel-restores-finished-request`.
