#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>

static void* doze(void* unused) {
  for (;;) usleep(20);
  return unused;
}

int main(void) {
  pthread_t other;
  struct epoll_event event;
  MPI_Init(NULL, NULL);
  pthread_create(&other, NULL, doze, NULL);
  puts("ready");
  fflush(stdout);
  epoll_wait(epoll_create1(0), &event, 1, -1);
  perror("epoll_wait");
  return MPI_Finalize();
}
