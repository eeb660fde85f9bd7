/* Spawns a team of workers for each of six tasks, and bears failures. The second team rejects its
 * input, before MPI_Init. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (strcmp(argv[1], "bad") == 0) return sleep(1), 1;
  int refused = 0, first = -1;
  MPI_Comm other;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    MPI_Comm_disconnect(&other);
    return MPI_Finalize();
  }
  for (int task = 1; task <= 6; ++task) {
    char* words[] = {task != 2 ? "good" : "bad", NULL};
    if (MPI_Comm_spawn(argv[0], words, atoi(argv[1]), MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                       MPI_ERRCODES_IGNORE) == MPI_SUCCESS)
      MPI_Comm_disconnect(&other);
    else if (task != 2 && refused++ == 0)
      first = task;
    sleep(1);
  }
  printf("%d good tasks could not be spawned, from task %d on\n", refused, first);
  return MPI_Finalize();
}
