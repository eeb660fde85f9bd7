/* Rank 2, on the other host, writes a step's number and closes the file. After a barrier, rank 1
 * opens it for reading. Meanwhile rank 0, on rank 1's host, writes other bytes of the file that is
 * named. */
#include <mpi.h>
#include <stdio.h>

static MPI_File open_alone(const char* name, int mode) {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_SELF, name, mode, MPI_INFO_NULL, &file);
  return file;
}

int main(int argc, char** argv) {
  const int writable = MPI_MODE_CREATE | MPI_MODE_RDWR;
  int rank = 0;
  int stale = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File notes = rank == 0 ? open_alone(argv[1], writable) : MPI_FILE_NULL;
  for (int step = 1; step <= 20; ++step) {
    if (rank == 2) {
      MPI_File file = open_alone("table", writable);
      MPI_File_write_at(file, 0, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
      MPI_File_close(&file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      int found = -1;
      MPI_File file = open_alone("table", MPI_MODE_RDONLY);
      MPI_File_read_at(file, 0, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
      MPI_File_close(&file);
      if (found != step && stale++ == 0) printf("step %d read %d\n", step, found);
    }
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int is_done = 0; rank == 0 && !is_done; MPI_Test(&request, &is_done, MPI_STATUS_IGNORE))
      MPI_File_write_at(notes, 256, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (rank == 0) MPI_File_close(&notes);
  if (rank == 1) printf("stale reads: %d of 20\n", stale);
  MPI_Finalize();
  return 0;
}
