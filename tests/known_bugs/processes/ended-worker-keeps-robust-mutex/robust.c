#include "gate.h"

#include <errno.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>

int main(void) {
  start();
  pthread_mutex_t* mutex =
      mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(mutex, &attributes);
  int ready[2];
  char byte = 0;
  if (pipe(ready) != 0) abort();
  pid_t worker = fork();
  if (worker == 0) {
    if (pthread_mutex_lock(mutex) == 0 && write(ready[1], &byte, 1) == 1) pause();
    _exit(1);
  }
  if (read(ready[0], &byte, 1) != 1) abort();
  gate("a");
  gate("b");
  kill(worker, SIGKILL);
  wait(NULL);
  if (pthread_mutex_lock(mutex) != EOWNERDEAD) MPI_Abort(MPI_COMM_WORLD, 3);
  MPI_Finalize();
}
