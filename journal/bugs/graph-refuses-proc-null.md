# `MPI_Dist_graph_create_adjacent` refused `MPI_PROC_NULL`

**Showed.** The ends of a line got `MPI_ERR_RANK`. MPICH accepts them.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The table checked the neighbors as ranks.

**Fix.** It checks them as destinations. `MPI_Dist_graph_create` still wants an edge to have two ends.

**Test.** `tests/programs/third_party/open_mpi_oddities.c`.

**Cost.** None.

Reproducers: `graph-refuses-proc-null`.
