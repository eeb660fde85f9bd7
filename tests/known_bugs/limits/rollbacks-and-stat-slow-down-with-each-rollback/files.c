/* files RECORD COUNT: appends to COUNT files in each step, and records the processor time of a
 * stat, in ns. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static double processor_ns(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int record = open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0644), count = atoi(argv[2]),
      files[500];
  char name[32];
  for (int i = 0; i < count; i++)
    sprintf(name, "out.%d", i), files[i] = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
  int input = open("input", O_RDONLY);
  for (struct stat status;; usleep(20000)) {
    for (int i = 0; i < count; i++)
      if (write(files[i], "x", 1) != 1) return 3;
    double began = processor_ns();
    for (int i = 0; i < 200; i++) fstat(input, &status);
    dprintf(record, "%.0f\n", (processor_ns() - began) / 200);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
