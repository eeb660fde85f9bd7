/* Every rank appends records through the shared file pointer, until a call fails or rank 2 is known
 * to be dead. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, dead = 0, error = MPI_SUCCESS;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  printf("rank %d pid %d\n", rank, getpid());
  fflush(stdout);
  while (error == MPI_SUCCESS && !dead) {
    if (rank != 2) usleep(20000);
    /* Rank 0 only watches. It revokes the file when it learns of the death. */
    if (rank != 0) error = MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Group failed;
    MPIX_Comm_get_failed(MPI_COMM_WORLD, &failed);
    MPI_Group_size(failed, &dead);
    MPI_Group_free(&failed);
  }
  if (rank == 0) MPIX_File_revoke(file);
  printf("rank %d is out of its loop\n", rank);
  fflush(stdout);
  MPI_File_close(&file);
  MPI_Finalize();
  return 0;
}
