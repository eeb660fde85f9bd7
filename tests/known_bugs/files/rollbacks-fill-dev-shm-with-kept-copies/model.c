/* The ranks of a host keep their arrays in one POSIX shared memory object, as Global Arrays does.
 */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const size_t bytes = 32 << 20, count = bytes / sizeof(long) / 2;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int file = shm_open("/arrays", O_CREAT | O_RDWR, 0600);
  if (file < 0 || ftruncate(file, bytes)) MPI_Abort(MPI_COMM_WORLD, 2);
  unsigned long* mine =
      (unsigned long*)mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) + rank * count;
  close(file);
  for (int step = 0; step < 300; step++) {
    for (size_t i = 0; i < count; i++) mine[i] = mine[i] * 31 + i + step;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      FILE* result = fopen("result", "a");
      fprintf(result, "%d %lu\n", step, mine[count + 5]);
      fclose(result);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(60000);
  }
  if (rank == 0) shm_unlink("/arrays");
  return MPI_Finalize();
}
