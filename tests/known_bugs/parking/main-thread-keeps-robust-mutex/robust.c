#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

static pthread_mutex_t mutex;
static pthread_t owner;

static void* take_over(void* unused) {
  pthread_join(owner, NULL);
  const struct timespec deadline = {.tv_sec = time(NULL) + 2};
  puts(strerror(pthread_mutex_timedlock(&mutex, &deadline)));
  MPI_Finalize();
  return unused;
}

int main(void) {
  int level;
  pthread_t heir;
  pthread_mutexattr_t robust;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &robust);
  pthread_mutex_lock(&mutex);
  owner = pthread_self();
  pthread_create(&heir, NULL, take_over, NULL);
  pthread_exit(NULL);
}
