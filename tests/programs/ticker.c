// Appends a byte to `ticks.<rank>.<attempt>` every few milliseconds, outside MPI, until there is a
// file `stop`. It prints "disturbed" if it notices that it has been stopped.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

static void disturb(int number) {
  (void)number;
  if (write(STDOUT_FILENO, "disturbed\n", 10) < 0) _exit(1);
}

static void* tick(void* file) {
  const int nothing = epoll_create1(0);
  while (access("stop", F_OK) != 0) {
    struct epoll_event event;
    if (epoll_wait(nothing, &event, 1, 10) < 0) disturb(0);
    if (write(*(int*)file, ".", 1) != 1) _exit(1);
  }
  close(nothing);
  return NULL;
}

// These two keep a pipe full, so that a stop finds a write half done.
enum { block_size = 1 << 18 };
static int ends[2];

static void* fill(void* unused) {
  static unsigned char block[block_size];
  for (int index = 0; index < block_size; ++index) block[index] = index % 251;
  const struct iovec parts[] = {
      {block, 1000}, {block + 1000, 150000}, {block + 151000, block_size - 151000}};
  for (int round = 0; access("stop", F_OK) != 0; ++round) {
    const ssize_t size = round % 2 ? writev(ends[1], parts, 3) : write(ends[1], block, block_size);
    if (size != block_size) disturb(0);
  }
  close(ends[1]);
  return unused;
}

static void* drain(void* unused) {
  unsigned char bytes[8192];
  long position = 0;
  for (ssize_t size = 0; (size = read(ends[0], bytes, sizeof bytes)) > 0; position += size) {
    if (bytes[0] != position % block_size % 251) disturb(0);
    usleep(2000);
  }
  return unused;
}

int main(int argc, char** argv) {
  int rank = 0;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGCONT, disturb);
  char name[64];
  snprintf(name, sizeof name, "ticks.%d.%s", rank, getenv("TOCSIN_ATTEMPT"));
  int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (pipe(ends) != 0) return 1;
  pthread_t others[3];
  pthread_create(&others[0], NULL, tick, &file);
  pthread_create(&others[1], NULL, fill, NULL);
  pthread_create(&others[2], NULL, drain, NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("running\n");
  tick(&file);
  for (int index = 0; index < 3; ++index) pthread_join(others[index], NULL);
  return MPI_Finalize();
}
