#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

// The signal wakes the first thread, and a change of this thread's mask then takes it away.
static void* send_and_take(void* unused) {
  sigset_t other;
  sigemptyset(&other);
  sigaddset(&other, SIGUSR1);
  for (;;) {
    kill(getpid(), SIGWINCH);
    pthread_sigmask(SIG_BLOCK, &other, NULL);
    pthread_sigmask(SIG_UNBLOCK, &other, NULL);
    usleep(20);
  }
  return unused;
}

int main(void) {
  static char bytes[1 << 20];
  pthread_t sender;
  MPI_Init(NULL, NULL);
  pthread_create(&sender, NULL, send_and_take, NULL);
  int source = open("/dev/urandom", O_RDONLY);
  ssize_t count = sizeof bytes;
  for (int i = 0; i < 3000 && count == sizeof bytes; i++)
    count = syscall(SYS_read, source, bytes, sizeof bytes);
  puts(count == sizeof bytes ? "whole" : "short");
  return MPI_Finalize();
}
