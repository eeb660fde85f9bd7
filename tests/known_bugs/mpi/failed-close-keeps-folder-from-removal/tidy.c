// The survivors of a death close a scratch file, and one of them then removes its folder.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_DELETE_ON_CLOSE;
  int rank = 0;
  MPI_File file = MPI_FILE_NULL;
  MPI_Comm rest = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_WORLD, "scratch/data", mode, MPI_INFO_NULL, &file);
  MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2 && argc == 1) raise(SIGKILL);
  MPI_File_close(&file);
  MPIX_Comm_shrink(MPI_COMM_WORLD, &rest);
  if (rank == 0) puts(rmdir("scratch") == 0 ? "removed" : "kept");
  return MPI_Finalize();
}
