// Saves 16 MiB in each rank now and then, and rank 0 writes 2000 records of 4 KiB. Like most
// programs, it does not check fwrite.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <tocsin/recovery.h>
#include <unistd.h>

int state[4 << 20];

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm comm;
  int rank;
  int64_t version;
  tocsin_start(TOCSIN_REPAIR, words[2], &comm);
  MPI_Comm_rank(comm, &rank);
  for (int i = 0; i < 4 << 20; ++i) state[i] = rand();
  tocsin_protect(rank, state, sizeof state);
  tocsin_restore(comm, &version);
  FILE* results = fopen(rank == 0 ? words[1] : "/dev/null", "w");
  for (int step = 0; step < 2000; ++step) {
    fwrite(&state[step * 1024], 4096, 1, results);
    fflush(results);
    if (step % 200 == 0) tocsin_checkpoint(comm, step);
    usleep(2000);
  }
  fclose(results);
  tocsin_recover(&comm, MPI_SUCCESS);
  return MPI_Finalize();
}
