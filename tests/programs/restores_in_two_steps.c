// Restores its sizes and then its blocks, as docs/recovery.md has it, and goes back further if the
// newest version is lost. It saves version N once the file save.N exists, and ends at `stop`.
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static int64_t size;
static uint64_t state[5 << 17];  // It is large enough to get parity, and not copies.

static int restore(MPI_Comm comm, int rank) {
  int64_t first = 0;
  int64_t second = 0;
  tocsin_status status;
  tocsin_unprotect_all();
  tocsin_protect(-1, &size, sizeof size);
  int error = tocsin_restore(comm, &first);
  if (error == TOCSIN_ERR_LOST) error = tocsin_restore_older(comm, &first);
  tocsin_protect(rank, state, sizeof state);
  if (error == MPI_SUCCESS) error = tocsin_restore(comm, &second);
  tocsin_get_status(&status);
  if (error == MPI_SUCCESS && rank == 0) {
    printf("restored first=%ld second=%ld on_disk=%ld\n", (long)first, (long)second,
           (long)status.on_disk);
  }
  return error;
}

// Returns the version to save, 0 if there is none, or -1 to end.
static int take_order(void) {
  char name[16];
  for (int version = 1; version < 10; ++version) {
    snprintf(name, sizeof name, "save.%d", version);
    if (unlink(name) == 0) return version;
  }
  return access("stop", F_OK) == 0 ? -1 : 0;
}

int main(int argc, char** argv) {
  MPI_Comm comm;
  int rank = 0;
  int error = MPI_SUCCESS;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, "saved", &comm);
  for (uint64_t index = 0, word = 1; index < sizeof state / 8; ++index)
    state[index] = word = word * 6364136223846793005U + 1;
  do {
    MPI_Comm_rank(comm, &rank);
    error = restore(comm, rank);
    for (int order = 0; error == MPI_SUCCESS && order >= 0; usleep(10000)) {
      order = rank == 0 ? take_order() : -1;
      error = MPI_Allreduce(MPI_IN_PLACE, &order, 1, MPI_INT, MPI_MAX, comm);
      if (error == MPI_SUCCESS && order > 0) error = tocsin_checkpoint(comm, order);
    }
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (error != MPI_SUCCESS) fprintf(stderr, "%s\n", tocsin_error_text());
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
