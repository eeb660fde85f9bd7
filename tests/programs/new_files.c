// new_files [STEPS]: at each step every rank makes a folder and writes new files there, as a C++
// stream would, and prints a line. A file has the time, so a rerun writes other bytes. Without
// STEPS it runs until the file `stop` exists. Each rank then prints how often its writes have made
// it wait after the first step, which each stop for the tracer does.
//
// With `edited` it writes half of the file `last`, and the rest once the file `go` exists.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { files_per_step = 8, writes_per_file = 5 };

static char block[8192];
static long waits;

static void require(int is_true) {
  if (!is_true) perror("new_files"), abort();
}

static long switches(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

static void put(int file, size_t first_size, const char* text) {
  const struct iovec pieces[] = {{block, first_size}, {NULL, 0}, {(void*)text, strlen(text)}};
  const long before = switches();
  require(writev(file, pieces, 3) == (ssize_t)(first_size + strlen(text)));
  waits += switches() - before;
}

static void write_step(int rank, int step, int nowhere) {
  char name[64], line[64];
  sprintf(name, "%d.%d", rank, step);
  require(mkdir(name, 0755) == 0);
  for (int index = 0; index < files_per_step; ++index) {
    sprintf(name, "%d.%d/%d", rank, step, index);
    const int file = open(name, O_WRONLY | O_CREAT | (index % 2 ? O_APPEND : O_EXCL), 0644);
    for (int count = 0; count < writes_per_file; ++count) {
      sprintf(line, " %d %f\n", count, MPI_Wtime());
      put(file, index * 1100, line);
      put(STDOUT_FILENO, 0, ".\n");
      put(nowhere, 0, ".\n");
    }
    if (index == 0 && step == 1) {
      const struct iovec unreadable = {(void*)8192, 1};
      require(writev(file, &unreadable, 1) == -1 && errno == EFAULT);
      require(writev(file, unreadable.iov_base, 1) == -1 && errno == EFAULT);
    }
    require(close(file) == 0);
  }
}

int main(int argc, char** argv) {
  int rank = 0, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  memset(block, 'x', sizeof block);
  const int nowhere = open("/dev/null", O_WRONLY), is_edited = argc > 2;
  for (int done = 0; !done; ++step) {
    write_step(rank, step, nowhere);
    if (step == 0) waits = 0;
    done = argc > 1 ? step + 1 >= atoi(argv[1]) : access("stop", F_OK) == 0;
    if (argc == 1) usleep(10000);
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (is_edited) {
    const int last = open("last", O_WRONLY | O_CREAT, 0644);
    put(last, sizeof block, "");
    puts("half"), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(1000);
    put(last, sizeof block, "");
    while (access("stop", F_OK) != 0) usleep(1000);
  }
  printf("done steps=%d waits=%ld\n", step, waits);
  return MPI_Finalize();
}
