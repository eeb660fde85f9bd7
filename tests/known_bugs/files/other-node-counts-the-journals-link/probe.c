#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  int rank;
  struct stat status;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int file = open("one", O_WRONLY);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && (rename("two", "box/two") || unlink("one") || write(file, "new", 3) != 3))
    return 9;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && fstat(file, &status) == 0) printf("%d links\n", (int)status.st_nlink);
  return MPI_Finalize();
}
