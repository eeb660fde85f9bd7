/* Repair and checkpoint: heat spreads along a rod, and the answer is the same whatever crashes.
 *
 *   mpicc repair.c -o repair
 *   mpiexec -n 8 --local-nodes 4 ./repair        undisturbed
 *   mpiexec -n 8 --local-nodes 4 ./repair 5      rank 5 is killed halfway
 */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tocsin/recovery.h>

enum { cells = 16, steps = 1000, checkpoint_every = 100 };

/* This rank's cells, between copies of its neighbours' nearest. */
static double rod[1 + cells + 1];

static int advance(MPI_Comm comm, int rank, int size) {
  const int left = rank > 0 ? rank - 1 : MPI_PROC_NULL;
  const int right = rank < size - 1 ? rank + 1 : MPI_PROC_NULL;
  int error = MPI_Sendrecv(&rod[cells], 1, MPI_DOUBLE, right, 0, &rod[0], 1, MPI_DOUBLE, left, 0,
                           comm, MPI_STATUS_IGNORE);
  if (error) return error;
  error = MPI_Sendrecv(&rod[1], 1, MPI_DOUBLE, left, 0, &rod[cells + 1], 1, MPI_DOUBLE, right, 0,
                       comm, MPI_STATUS_IGNORE);
  if (error) return error;

  double before = rod[0];
  for (int i = 1; i <= cells; ++i) {
    const double here = rod[i];
    rod[i] += 0.25 * (before - 2 * here + rod[i + 1]);
    before = here;
  }
  return MPI_SUCCESS;
}

/* Runs from the last checkpoint to the end, or to the first error. */
static int run(MPI_Comm comm, int victim, double* heat) {
  int rank, size;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);

  int64_t step;
  /* With the size in the id, a checkpoint from another number of ranks is refused. */
  tocsin_protect((int64_t)size << 32 | rank, rod, sizeof rod);
  int error = tocsin_restore(comm, &step);
  if (error) return error;
  if (step == TOCSIN_NO_VERSION) {
    step = 0;
    for (int i = 1; i <= cells; ++i) rod[i] = rank % 2 ? 100 : 0;
  }

  tocsin_status status;
  tocsin_get_status(&status);
  if (status.role == TOCSIN_REPLACEMENT) printf("rank %d is back, at step %d\n", rank, (int)step);

  while (step < steps) {
    if (rank == victim && step == 550 && status.role == TOCSIN_ORIGINAL) raise(SIGKILL);
    error = advance(comm, rank, size);
    if (!error && ++step % checkpoint_every == 0) error = tocsin_checkpoint(comm, step);
    if (error) return error;
  }

  double mine = 0;
  for (int i = 1; i <= cells; ++i) mine += rod[i];
  return MPI_Allreduce(&mine, heat, 1, MPI_DOUBLE, MPI_SUM, comm);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int victim = argc > 1 ? atoi(argv[1]) : -1;

  MPI_Comm comm;
  tocsin_start(TOCSIN_REPAIR, NULL, &comm); /* Name a folder to survive a power cut too. */
  double heat = 0;
  int result;
  do {
    result = tocsin_recover(&comm, run(comm, victim, &heat));
  } while (result == TOCSIN_AGAIN);

  int rank;
  MPI_Comm_rank(comm, &rank);
  if (rank == 0 && result == MPI_SUCCESS) printf("heat=%.9f\n", heat);
  if (rank == 0 && result != MPI_SUCCESS) fprintf(stderr, "%s\n", tocsin_error_text());
  MPI_Finalize();
  return result != MPI_SUCCESS;
}
