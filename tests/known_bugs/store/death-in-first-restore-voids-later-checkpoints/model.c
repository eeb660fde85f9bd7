// model FOLDER STEPS GATES: the loop of docs/recovery.md, with a checkpoint at each step. After a
// recovery it waits for GATES/again, and before its last step for GATES/end.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static void await(const char* gates, const char* name, int rank) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", gates, name);
  if (rank == 0) printf("at %s\n", name);
  while (access(path, F_OK) != 0) usleep(5000);
}

int main(int argc, char** argv) {
  MPI_Comm comm;
  tocsin_status status;
  int rank, error;
  int64_t step, state = 0, steps = atoi(argv[2]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, argv[1], &comm);
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_get_status(&status);
    MPI_Barrier(comm);
    if (status.recoveries > 0) await(argv[3], "again", rank);
    tocsin_protect(rank, &state, sizeof state);
    error = tocsin_restore(comm, &step);
    if (!error && rank == 0) printf("restored %ld\n", (long)step);
    if (step == TOCSIN_NO_VERSION) step = 0;
    while (!error && step < steps) {
      usleep(100000);
      state = ++step;
      error = tocsin_checkpoint(comm, step);
    }
    if (!error) await(argv[3], "end", rank);
    tocsin_get_status(&status);
    if (!error && rank == 0)
      printf("saved %ld, in memory %ld\n", (long)step, (long)status.in_memory);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (error && rank == 0) printf("error %d: %s\n", error, tocsin_error_text());
  MPI_Finalize();
  return error != 0;
}
