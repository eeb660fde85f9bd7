// Usage: locker GATE. Rank 2 keeps its output open and locked, as serial HDF5 and netCDF-4 do.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, file = -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) {
    file = open("logs/out.h5", O_CREAT | O_RDWR, 0644);
    if (flock(file, LOCK_EX | LOCK_NB) != 0 || write(file, "a", 1) != 1) return 3;
    puts("ready");
    fflush(stdout);
  }
  while (access(argv[1], F_OK) != 0) usleep(200000);
  if (rank == 2 && (write(file, "b", 1) != 1 || close(file) != 0)) return 4;
  MPI_Finalize();
}
