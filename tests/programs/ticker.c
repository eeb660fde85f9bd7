// Appends a byte to `ticks.<rank>.<attempt>` every few milliseconds, outside MPI, until there is a
// file `stop`. It prints "disturbed" if it notices that it has been stopped.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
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

int main(int argc, char** argv) {
  int rank = 0;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGCONT, disturb);
  char name[64];
  snprintf(name, sizeof name, "ticks.%d.%s", rank, getenv("TOCSIN_ATTEMPT"));
  int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
  pthread_t other;
  pthread_create(&other, NULL, tick, &file);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("running\n");
  tick(&file);
  pthread_join(other, NULL);
  return MPI_Finalize();
}
