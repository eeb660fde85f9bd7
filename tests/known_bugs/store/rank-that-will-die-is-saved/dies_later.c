// Puts off a signal until the end of the step.
#include "gate.h"

#include <signal.h>

static volatile sig_atomic_t pending;
static void note(int number) { pending = number; }

int main(void) {
  signal(SIGUSR1, note);
  start();
  gate("a");
  if (pending) signal(pending, SIG_DFL), raise(pending);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
