/* Usage: plugin_user LIBRARY keep|close|early|early_close
 * Calls one plugin, and then runs until there is a file `stop`. With `close` it closes the plugin
 * before its next MPI call. With `early` it opens the plugin by its real path, before MPI_Init. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int call_plugin(const char* path, const char* mode) {
  void* plugin = dlopen(path, RTLD_NOW);
  int (*library_build)(void) = NULL;
  *(void**)&library_build = dlsym(plugin, "library_build");
  const int build = library_build();
  if (strstr(mode, "close") != NULL) dlclose(plugin);
  return build;
}

int main(int argc, char** argv) {
  char real_path[4096];
  const int is_early = strstr(argv[2], "early") != NULL;
  int build = is_early ? call_plugin(realpath(argv[1], real_path), argv[2]) : 0;
  MPI_Init(&argc, &argv);
  if (!is_early) build = call_plugin(argv[1], argv[2]);
  usleep(20000); /* Into the next tick of the clock by which the library looks for plugins. */

  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("running rank=%d plugin=%d pid=%d\n", rank, build, getpid());
  fflush(stdout);
  for (int stop = 0; !stop; usleep(5000)) {
    stop = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  return 0;
}
