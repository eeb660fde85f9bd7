// Restores in two steps, as docs/recovery.md has it for blocks whose size changes.
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static uint64_t state[1 << 20], size = sizeof state;

int main(int argc, char** argv) {
  MPI_Comm comm;
  int rank, error;
  int64_t step;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, "saved", &comm);
  for (uint64_t i = 0, x = getpid(); i < 1 << 20; ++i)
    x ^= x << 13, x ^= x >> 7, state[i] = x ^= x << 17;
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_unprotect_all();
    tocsin_protect(-1, &size, sizeof size);
    error = tocsin_restore(comm, &step);
    if (error == TOCSIN_ERR_LOST) error = tocsin_restore_older(comm, &step);
    if (!error && rank == 0) printf("sizes of %ld\n", (long)step);
    tocsin_protect(rank, state, size);
    if (!error) error = tocsin_restore(comm, &step);
    if (!error && step != TOCSIN_NO_VERSION) continue;
    if (!error) error = tocsin_checkpoint(comm, 1);
    if (!error) error = tocsin_wait(comm, TOCSIN_ON_DISK);
    if (!error && rank == 0) puts("1 is on disk");
    while (!error && access("save", F_OK) != 0) usleep(10000);
    if (!error) error = tocsin_checkpoint(comm, 2);
    if (!error) error = tocsin_wait(comm, TOCSIN_IN_MEMORY);
    if (!error && rank == 0) puts("2 is in memory");
    while (!error) error = MPI_Barrier(comm), usleep(10000);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (rank == 0) error ? puts(tocsin_error_text()) : printf("restored %ld\n", (long)step);
  MPI_Finalize();
  return error != 0;
}
