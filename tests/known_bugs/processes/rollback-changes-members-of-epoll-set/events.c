#include "gate.h"

#include <sys/epoll.h>
#include <sys/wait.h>

int main(void) {
  int rank = start(), go[2], ends[2], set = epoll_create1(0);
  char byte = 0;
  struct epoll_event events[2] = {{.events = EPOLLIN}};
  if (pipe(go) != 0 || pipe(ends) != 0) abort();
  epoll_ctl(set, EPOLL_CTL_ADD, ends[0], events);
  if (fork() == 0) {
    close(ends[0]), close(ends[1]);
    _exit(pipe(ends) != 0 || write(ends[1], &byte, 1) != 1 || read(go[0], &byte, 1) != 1);
  }
  usleep(200000);
  gate("a");
  gate("b");
  int before = epoll_wait(set, events, 2, 0);
  if (write(ends[1], &byte, 1) != 1) abort();
  if (rank == 0) fprintf(fopen("seen", "w"), "%d %d", before, epoll_wait(set, events, 2, 0));
  if (write(go[1], &byte, 1) != 1) abort();
  wait(NULL);
  MPI_Finalize();
}
