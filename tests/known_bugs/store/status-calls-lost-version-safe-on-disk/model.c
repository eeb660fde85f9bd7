// Saves one version in each round, and waits for a fault. It goes back further if it must.
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static uint64_t state[1 << 20];

int main(int argc, char** argv) {
  MPI_Comm comm;
  tocsin_status status;
  int rank, error;
  int64_t step;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, "saved", &comm);
  for (uint64_t i = 0, x = getpid(); i < 1 << 20; ++i)
    x ^= x << 13, x ^= x >> 7, state[i] = x ^= x << 17;
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_protect(rank, state, sizeof state);
    error = tocsin_restore(comm, &step);
    if (error == TOCSIN_ERR_LOST) error = tocsin_restore_older(comm, &step);
    tocsin_get_status(&status);
    if (!error && rank == 0)
      printf("restored %ld, on disk %ld\n", (long)step, (long)status.on_disk);
    const int is_first = status.recoveries == 0;
    while (!error && access("save", F_OK) != 0) error = MPI_Barrier(comm), usleep(10000);
    if (!error) error = tocsin_checkpoint(comm, step = is_first ? 1000 : 10);
    if (!error) error = tocsin_wait(comm, is_first ? TOCSIN_ON_DISK : TOCSIN_IN_MEMORY);
    if (!error && rank == 0) printf("confirmed %ld\n", (long)step);
    while (!error) error = MPI_Barrier(comm), usleep(10000);
  } while (tocsin_recover(&comm, error) == TOCSIN_AGAIN);
  return MPI_Finalize();
}
