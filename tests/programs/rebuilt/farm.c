/* Opens plugin.so. Then, for each file task.N as it appears, spawns a worker that opens the real
 * path of that file. Ends once there is a file `stop`. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm other = MPI_COMM_NULL;
  char path[4096];
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&other);
  const int is_worker = other != MPI_COMM_NULL;
  if (dlopen(realpath(is_worker ? argv[1] : "plugin.so", path), RTLD_NOW) == NULL) return 8;
  usleep(20000); /* Into the next tick of the clock by which the library looks for plugins. */
  if (is_worker) {
    MPI_Barrier(other);
    MPI_Comm_disconnect(&other);
    return MPI_Finalize();
  }
  printf("running pid=%d\n", getpid());
  fflush(stdout);
  for (int task = 0; access("stop", F_OK) != 0; usleep(5000)) {
    snprintf(path, sizeof path, "task.%d", task);
    if (access(path, F_OK) != 0) continue;
    char* arguments[] = {path, NULL};
    MPI_Comm_spawn(argv[0], arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other,
                   MPI_ERRCODES_IGNORE);
    MPI_Barrier(other);
    MPI_Comm_disconnect(&other);
    printf("done task=%d\n", task++);
    fflush(stdout);
  }
  return MPI_Finalize();
}
