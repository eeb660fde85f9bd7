#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void await_go(void) {
  puts("ready");
  while (access("go", F_OK) != 0) usleep(10000);
}

static volatile int has_arrived;
static void on_signal(int signal) { has_arrived = 1; }

int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  int own = getpid(), pids[2];
  signal(SIGURG, on_signal);  // Harmless to any other process that may get it.
  MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  await_go();
  if (rank == 0) kill(pids[1], SIGURG);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  int arrived = has_arrived;
  MPI_Bcast(&arrived, 1, MPI_INT, 1, MPI_COMM_WORLD);
  char text[100], target[4096] = "";
  sprintf(text, "/proc/%d/exe", getpid());
  const int has_link = readlink(text, target, sizeof target - 1) > 0 && strstr(target, "/case");
  sprintf(text, "grep -qs 'Name:.case' /proc/%d/status", getpid());
  if (rank == 0)
    printf("worked: signal %d, link %d, command %d\n", arrived, has_link, system(text) == 0);
  MPI_Finalize();
}
