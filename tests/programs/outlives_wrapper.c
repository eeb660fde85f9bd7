/* Waits for the process argv[2] to be gone, at the point that argv[1] names. It ends by printing
   its result, and is then killed or exits as argv[3] says. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void pass(const char* point, char** argv) {
  if (strcmp(point, argv[1]) != 0) return;
  char name[32];
  snprintf(name, sizeof name, "release.%s", argv[2]);
  fclose(fopen(name, "w"));
  while (kill(atoi(argv[2]), 0) == 0) usleep(10000);
  usleep(100000); /* For the agent to act on that. */
}

int main(int argc, char** argv) {
  pass("before_init", argv);
  MPI_Init(&argc, &argv);
  pass("after_init", argv);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  pass("after_finalize", argv);
  puts("result");
  fflush(stdout);
  return strcmp(argv[3], "kill") == 0 ? raise(SIGKILL) : atoi(argv[3]);
}
