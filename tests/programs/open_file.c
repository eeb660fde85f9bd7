// Keeps one MPI file open, and uses it before and after a file named `go` exists: each rank reads
// what its neighbor has just written, and appends its share of records at the shared pointer.
//
// Usage: open_file FILE
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { steps = 20, appends = 10, spacing = 8192 };

static int rank;
static int size;

static void meet(MPI_File file) {
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_sync(file);
}

// Returns how many reads were stale.
static int use(MPI_File file, int first_step) {
  const MPI_Offset records = (MPI_Offset)spacing * size;
  int stale = 0;
  if (first_step == 0) MPI_File_seek_shared(file, records + spacing, MPI_SEEK_SET);
  for (int step = first_step; step < first_step + steps; ++step) {
    int theirs = -1;
    MPI_File_write_at(file, (MPI_Offset)spacing * rank, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    for (int count = 0; count < appends; ++count)
      MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    meet(file);
    MPI_File_read_at(file, (MPI_Offset)spacing * ((rank + 1) % size), &theirs, 1, MPI_INT,
                     MPI_STATUS_IGNORE);
    stale += theirs != step;
    meet(file);
  }
  return stale;
}

int main(int count, char** arguments) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                &file);
  int stale = use(file, 0);
  dprintf(STDOUT_FILENO, "waiting\n");
  // The others are saved within the collective read.
  while (rank == 0 && access("go", F_OK) != 0) usleep(1000);
  int first = 0;
  MPI_File_read_at_all(file, 0, &first, 1, MPI_INT, MPI_STATUS_IGNORE);
  meet(file);
  stale += use(file, steps);
  MPI_File_close(&file);
  printf("used stale=%d\n", stale);
  return MPI_Finalize();
}
