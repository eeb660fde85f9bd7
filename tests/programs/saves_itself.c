// Keeps its step in a file of its own. Rank 1 crashes after every third step, 120 times.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tocsin/recovery.h>

static int is_new(int step) {
  char name[32];
  snprintf(name, sizeof name, "step.%d", step);
  return mkdir(name, 0700) == 0;
}

static int work(MPI_Comm comm) {
  int rank = 0;
  int step = 0;
  MPI_Comm_rank(comm, &rank);
  while (rank == 1 && step < 360 && !is_new(step)) step += 3;
  int error = MPI_Bcast(&step, 1, MPI_INT, 1, comm);
  for (int done = 0; error == MPI_SUCCESS && done < 3; ++done) error = MPI_Barrier(comm);
  if (error != MPI_SUCCESS || step == 360) return error;
  signal(SIGBUS, SIG_DFL);  // A sanitizer would catch the signal.
  if (rank == 1) raise(SIGBUS);
  return MPI_Barrier(comm);
}

int main(int count, char** arguments) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Init(&count, &arguments);
  int error = tocsin_start(TOCSIN_REPAIR, NULL, &comm);
  do {
    error = work(comm);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
