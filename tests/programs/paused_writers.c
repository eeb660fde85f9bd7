// The last rank has one thread for each way to change a file outside MPI. Each pauses until there
// is a file `go`, makes a folder `began.WAY`, and then changes the file `WAY`. All ranks wait for a
// file `stop`.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static void* change(void* argument) {
  const char* way = argument;
  char sign[64];
  snprintf(sign, sizeof sign, "began.%s", way);
  FILE* stream = fopen(way, "r+");
  const int file = fileno(stream);
  printf("paused thread=%d\n", (int)syscall(SYS_gettid));
  fflush(stdout);
  await_file("go");
  mkdir(sign, 0700);
  long result = 0;
  if (strcmp(way, "write") == 0) result = write(file, "new", 3);
  if (strcmp(way, "pwrite") == 0) result = pwrite(file, "new", 3, 0);
  if (strcmp(way, "writev") == 0) result = writev(file, &(struct iovec){"new", 3}, 1);
  if (strcmp(way, "stdio") == 0) result = fputs("new", stream) + fflush(stream);
  if (strcmp(way, "dprintf") == 0) result = dprintf(file, "new");
  if (strcmp(way, "ftruncate") == 0) result = ftruncate(file, 0);
  if (strcmp(way, "open") == 0) result = open(way, O_WRONLY | O_TRUNC);
  if (strcmp(way, "rename") == 0) result = rename(way, "renamed");
  if (strcmp(way, "unlink") == 0) result = unlink(way);
  return result < 0 ? argument : NULL;
}

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int index = 1; rank == size - 1 && index < argc; ++index) {
    pthread_t thread = 0;
    pthread_create(&thread, NULL, change, argv[index]);
  }
  await_file("stop");
  return MPI_Finalize();
}
