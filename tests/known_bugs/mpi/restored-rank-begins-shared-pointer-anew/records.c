// Rank 0 writes and syncs a record by the shared pointer, and rank 1 adds one once there is a file
// `go`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int rank, found;
  MPI_File file;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "results/log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                &file);
  if (rank == 0) MPI_File_write_shared(file, "early\n", 6, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    while (access("go", F_OK) != 0) {
      puts("waiting");
      fflush(stdout);
      MPI_Iprobe(0, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      usleep(50000);
    }
    MPI_File_write_shared(file, "later\n", 6, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  MPI_Finalize();
}
