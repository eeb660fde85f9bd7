// farm TASKS: rank 0 spawns that many workers, one after the other. The last stays, and answers
// once ../gates/go exists.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm other;
  int rank, task = 0, tasks = atoi(argv[1]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    MPI_Sendrecv_replace(&task, 1, MPI_INT, 0, 0, 0, 0, other, MPI_STATUS_IGNORE);
    MPI_Comm_disconnect(&other);
    return MPI_Finalize();
  }
  while (rank == 0 && ++task <= tasks) {
    MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other,
                   MPI_ERRCODES_IGNORE);
    if (task == tasks) mkdir("../gates/at-go", 0777);
    while (task == tasks && access("../gates/go", F_OK) != 0) usleep(10000);
    int answer = task;
    MPI_Sendrecv_replace(&answer, 1, MPI_INT, 0, 0, 0, 0, other, MPI_STATUS_IGNORE);
    MPI_Comm_disconnect(&other);
  }
  while (access("../gates/go", F_OK) != 0) sleep(1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("done");
  return MPI_Finalize();
}
