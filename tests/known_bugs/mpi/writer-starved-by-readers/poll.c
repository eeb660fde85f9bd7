/* Readers poll a flag at rank 0 under shared locks. The last rank sets it under an exclusive lock.
 */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const double patience = 30;
  int rank, size, *flag, seen = 0, one = 1;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof *flag, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  double began = MPI_Wtime();
  if (rank == size - 1) {
    sleep(1);
    began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
    printf("waited %.0f\n", MPI_Wtime() - began);
  } else if (rank > 0) {
    while (!seen && MPI_Wtime() - began < patience) {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
      MPI_Get(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
      MPI_Win_unlock(0, window);
    }
  }
  MPI_Win_free(&window);
  MPI_Finalize();
  return 0;
}
