/* results RECORDS: steps until RECORDS/stop exists. Each rank then writes its result to the working
   folder. RECORDS must be given to --protect-ignore. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, stop = 0;
  char path[4096], stop_path[4096];
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(path, sizeof path, "%s/rank.0", argv[1]),
      snprintf(stop_path, sizeof stop_path, "%s/stop", argv[1]);
  int record = rank == 0 ? open(path, O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  for (int step = 0; !stop; step++) {
    usleep(100000);
    stop = rank == 0 && access(stop_path, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    if (record >= 0) dprintf(record, "%ld%09ld %d\n", (long)t.tv_sec, t.tv_nsec, step);
  }
  sprintf(path, "result.%d", rank);
  FILE* file = fopen(path, "w");
  if (!file || fprintf(file, "%d\n", rank) < 0 || fclose(file))
    perror(path), MPI_Abort(MPI_COMM_WORLD, 3);
  MPI_Finalize();
}
