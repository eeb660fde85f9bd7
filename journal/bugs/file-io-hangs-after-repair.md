# Collective file access hung after a repair or a restart

**Showed.** After a node was lost with no spare, `MPI_File_write_all` hung within a few calls.

**Found by.** The review of b32fbab.

**Cause.** The library's own allreduce laid its ranks out by the hosts on which they now run, but combined them in the shared
memory of their home node. The two differ once ranks have moved.

**Fix.** It uses the layout by home node, as the program's reductions do. No other internal collective uses a shared reduction.

**Test.** `test_collective_writes_end_when_a_restart_has_cut_the_blocks_anew` in tests/jobs/mpi/test_file_io.py.

**Cost.** None.

Reproducers: file-io-hangs-after-repair, file-io-hangs-after-restart
