// A rank has a guard page in a window, and forks a worker. Both look at it after the gate.
#include <errno.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static void gate(const char* name) {
  printf("at %s\n", name), fflush(stdout);
  for (int is_open = 0; !is_open; usleep(10000)) {
    is_open = access(name, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

static void look(const char* who, const char* guard) {
  const int is_there = access(guard, F_OK) != 0 && errno == EFAULT;
  printf("the %s's guard page is %s\n", who, is_there ? "there" : "gone"), fflush(stdout);
}

int main(void) {
  enum { page = 4096, guard_install = 102 };
  char *base, order;
  int orders[2];
  MPI_Win window;
  MPI_Init(NULL, NULL);
  MPI_Win_allocate_shared(16 * page, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  char* guard = (char*)((uintptr_t)(base + 8 * page) & -page);
  if (madvise(guard, page, guard_install) != 0 || pipe(orders) != 0) return 2;
  if (fork() == 0) read(orders[0], &order, 1), look("worker", guard), _exit(0);
  gate("gates/a");
  write(orders[1], "", 1), wait(NULL), look("rank", guard);
  return MPI_Finalize();
}
