// Saves 16 MiB in each rank. Rank 0 then writes records of 4 KiB until the file `stop` exists, and
// prints their number. Like most programs, it does not check fwrite.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <tocsin/recovery.h>
#include <unistd.h>

int state[4 << 20];

static void write_records(const char* path) {
  FILE* results = fopen(path, "w");
  int records = 0;
  for (; records < 10000 && access("stop", F_OK) != 0; ++records) {
    fwrite(state, 4096, 1, results);
    fflush(results);
    usleep(5000);
  }
  fclose(results);
  printf("%d\n", records);
}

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
  tocsin_checkpoint(comm, 1);
  if (rank == 0) write_records(words[1]);
  tocsin_recover(&comm, MPI_SUCCESS);
  return MPI_Finalize();
}
