/* warned [alone]: works until it gets SIGUSR1 or SIGTERM. Then the ranks agree on that, take a
   second to write the file `restart`, and end. With `alone` each acts by itself, and calls no MPI
   meanwhile. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_warned;
static void on_signal(int number) { is_warned = number; }

int main(int count, char** words) {
  signal(SIGUSR1, on_signal), signal(SIGTERM, on_signal);
  MPI_Init(&count, &words);
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("begun", "w"));
  for (int any = 0; !any; usleep(20000)) {
    int own = any = is_warned;
    if (count == 1) MPI_Allreduce(&own, &any, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  sleep(1);
  if (count == 1) MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("restart", "w"));
  return MPI_Finalize();
}
