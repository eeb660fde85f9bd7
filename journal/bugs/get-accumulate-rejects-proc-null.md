# `MPI_Get_accumulate` refused `MPI_PROC_NULL` in the front ends

**Showed.** A binary for Open MPI or the standard ABI ended with `MPI_ERR_RANK`.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Two rows of the table declared `target_rank` as a plain `int`, which is not converted.

**Fix.** They declare it as a rank.

**Test.** `tests/programs/third_party/open_mpi_oddities.c`.

**Cost.** None.

Reproducers: `get-accumulate-rejects-proc-null`.
