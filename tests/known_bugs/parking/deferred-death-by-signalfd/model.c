#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>

int main(int argc, char** argv) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  const int requests = signalfd(-1, &signals, SFD_NONBLOCK);
  MPI_Init(&argc, &argv);
  int is_flagged = 0;
  for (struct signalfd_siginfo request; access("stop", F_OK) != 0; usleep(100000)) {
    is_flagged |= read(requests, &request, sizeof request) > 0;
    dprintf(STDOUT_FILENO, is_flagged ? "flagged\n" : "ready\n");
  }
  sigprocmask(SIG_UNBLOCK, &signals, NULL);
  if (is_flagged) raise(SIGTERM);
  return MPI_Finalize();
}
