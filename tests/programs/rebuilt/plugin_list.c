/* Once the file `go` exists, calls each plugin that is named in the file plugins.RANK. Then runs
 * until there is a file `stop`. With the argument `chdir`, it leaves its folder for a while after
 * that. */
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void run_until(const char* file) {
  for (int exists = 0; !exists; usleep(5000)) {
    exists = access(file, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &exists, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  printf("waiting rank=%d pid=%d\n", rank, getpid());
  fflush(stdout);
  run_until("go");

  char path[4096];
  snprintf(path, sizeof path, "plugins.%d", rank);
  FILE* list = fopen(path, "r");
  while (list != NULL && fscanf(list, "%4095s", path) == 1) {
    int (*library_build)(void) = NULL;
    void* plugin = dlopen(path, RTLD_NOW);
    if (plugin == NULL) abort();
    *(void**)&library_build = dlsym(plugin, "library_build");
    if (library_build != NULL) library_build();
  }
  const int folder = open(".", O_RDONLY);
  if (argc > 1 && chdir("/") != 0) return 1;
  usleep(20000); /* Into the next tick of the clock by which the library looks for plugins. */
  MPI_Barrier(MPI_COMM_WORLD);
  if (fchdir(folder) != 0) return 1;

  printf("running rank=%d pid=%d\n", rank, getpid());
  fflush(stdout);
  run_until("stop");
  return MPI_Finalize();
}
