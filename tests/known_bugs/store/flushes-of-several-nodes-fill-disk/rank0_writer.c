// Has 16 MiB of state in each rank, and rank 0 writes 4000 records of 4 KiB. Like most programs, it
// does not check fwrite.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int state[4 << 20];

int main(int count, char** words) {
  MPI_Init(&count, &words);
  for (int i = 0; i < 4 << 20; ++i) state[i] = rand();
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* results = fopen(rank == 0 ? words[1] : "/dev/null", "w");
  for (int step = 0; step < 4000; ++step) {
    fwrite(&state[step * 1024], 4096, 1, results);
    fflush(results);
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(2000);
  }
  fclose(results);
  return MPI_Finalize();
}
