#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  struct stat status;
  MPI_Init(NULL, NULL);
  const int file = open("ticket", O_RDONLY);
  if (unlink("ticket") || fstat(file, &status)) return 9;
  printf("%d links\n", (int)status.st_nlink);
  return MPI_Finalize();
}
