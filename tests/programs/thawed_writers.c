// The last rank has three threads, each with a file that holds "-". Once `gates/go` has a letter,
// they put that into their files: by the C library, by a direct system call and through a mapping.
// All ranks wait for a file `gates/stop`.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static char await_letter(void) {
  char letter = 0;
  while (readlink("gates/go", &letter, 1) != 1) usleep(1000);
  return letter;
}

static void* change(void* argument) {
  const char* way = argument;
  const int file = open(way, O_RDWR | O_CREAT, 0644);
  long result = write(file, "-", 1);
  char* mapped =
      strcmp(way, "mapping") == 0 ? mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0) : NULL;
  printf("waiting thread=%d\n", (int)syscall(SYS_gettid));
  fflush(stdout);
  const char letter = await_letter();
  if (strcmp(way, "library") == 0) result = pwrite(file, &letter, 1, 0);
  if (strcmp(way, "direct") == 0) result = syscall(SYS_pwrite64, file, &letter, 1, 0);
  if (mapped != NULL) *mapped = letter;
  return result < 0 ? argument : NULL;
}

int main(int argc, char** argv) {
  char* ways[] = {"library", "direct", "mapping"};
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int index = 0; rank == size - 1 && index < 3; ++index) {
    pthread_t thread = 0;
    pthread_create(&thread, NULL, change, ways[index]);
  }
  while (access("gates/stop", F_OK) != 0) usleep(1000);
  return MPI_Finalize();
}
