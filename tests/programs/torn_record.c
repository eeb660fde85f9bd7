// Rank 0 takes a lock and begins a record, which it finishes once a file named `go` exists. Rank 1
// reads the record under the lock, and fails if it is torn.
//
// Usage: torn_record abort|exit
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

int main(int count, char** arguments) {
  int rank = 0;
  char record[2];
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int file = open("record", O_RDWR | O_CREAT, 0600);
  if (rank == 0 && (flock(file, LOCK_EX) != 0 || write(file, "a", 1) != 1)) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("begun");
    fflush(stdout);
    while (access("go", F_OK) != 0) usleep(1000);
    if (write(file, "b", 1) != 1) return 1;
  } else if (rank == 1) {
    while (flock(file, LOCK_SH | LOCK_NB) != 0) usleep(1000);
    if (read(file, record, 2) != 2) {
      puts("torn");
      fflush(stdout);
      if (strcmp(arguments[1], "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 9);
      exit(9);
    }
  }
  close(file);
  return MPI_Finalize();
}
