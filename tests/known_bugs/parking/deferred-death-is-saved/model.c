#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t received = 0;

static void note(int number) { received = number; }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  signal(SIGTERM, note);
  for (; access("stop", F_OK) != 0; usleep(100000)) {
    puts(received ? "flagged" : "ready");
    fflush(stdout);
  }
  signal(SIGTERM, SIG_DFL);
  if (received) raise(received);
  return MPI_Finalize();
}
