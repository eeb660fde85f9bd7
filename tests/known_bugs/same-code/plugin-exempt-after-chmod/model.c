/* Two ranks add up what `next_value` gives for 20 steps, in the README's recovery loop. Rank 1
 * waits at step 10 until it is killed. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static int next_value(int rank);

int main(int argc, char** argv) {
  MPI_Comm comm;
  int64_t step;
  int rank, error, total;
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, NULL, &comm);
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_protect(rank, &total, sizeof total);
    error = tocsin_restore(comm, &step);
    if (step == TOCSIN_NO_VERSION) step = 0, total = 0;
    while (!error && step < 20) {
      if (rank == 1 && step == 10 && access("waiting", F_OK) != 0)
        fclose(fopen("waiting", "w")), pause();
      int sum = next_value(rank);
      usleep(20000);
      error = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, comm);
      total += sum;
      if (!error) error = tocsin_checkpoint(comm, ++step);
    }
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (!error && rank == 0) printf("sum %d\n", total);
  MPI_Finalize();
  return error != MPI_SUCCESS;
}

static int call(void* library) { return ((int (*)(void))dlsym(library, "value"))(); }

static int next_value(int rank) {
  static void* library;
  while (access("go", F_OK) != 0) usleep(10000);
  if (!library) library = dlopen("./plugin.so", RTLD_NOW);
  return call(library);
}
