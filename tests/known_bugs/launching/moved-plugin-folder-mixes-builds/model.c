#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** paths) {
  void* plugin = NULL;
  MPI_Init(NULL, NULL);
  for (int i = 1; i < count && !plugin; ++i) plugin = dlopen(paths[i], RTLD_NOW);
  printf("value %d\n", ((int (*)(void))dlsym(plugin, "value"))());
  fflush(stdout);
  for (int step = 0; step < 20 || access("stop", F_OK) != 0; ++step) {
    usleep(20000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
