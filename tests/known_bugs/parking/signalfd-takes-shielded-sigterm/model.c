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
  int step = 0;
  for (struct signalfd_siginfo request; step < 400 && read(requests, &request, sizeof request) < 0;
       ++step) {
    usleep(10000);
  }
  printf("steps %d\n", step);
  return MPI_Finalize();
}
