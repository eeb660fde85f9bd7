#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

unsigned long state[8000 * 128];

int main(int argc, char** argv) {
  MPI_Comm comm;
  int rank, error;
  int64_t step;
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, NULL, &comm);
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_protect(rank, state, sizeof state);
    error = tocsin_restore(comm, &step);
    while (!error && step < 1000) {
      for (size_t index = 0; index < 8000 * 128; ++index)
        state[index] = (index + step) * 0x9e3779b97f4a7c15;
      error = tocsin_checkpoint(comm, ++step);
      usleep(200000);
    }
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (error && rank == 0) printf("%s\n", tocsin_error_text());
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
