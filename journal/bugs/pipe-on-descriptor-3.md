# Writes to a pipe that `--protect` withholds landed in the board

**Showed.** `mpiexec --protect` was given a pipe as descriptor 3. A rank's write to it succeeded, nothing arrived, and the status was 0.

**Found by.** The review of b32fbab.

**Cause.** What has gone through a pipe cannot be rolled back, so ranks do not get it. It was closed, and `MPI_Init` gave its number to the board.

**Fix.** The number is kept by a placeholder, a socket's inode opened with `O_PATH`. Reads and writes fail with `EBADF`, and so does opening
it by `/dev/fd`. Ending the job instead would refuse every pipe that `make` or a shell has merely left open.

**Test.** `test_a_pipe_that_is_withheld_from_the_ranks_refuses_writes` in tests/jobs/launching/test_lost_output.py.

**Cost.** None.

Reproducers: pipe-on-descriptor-3
