#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void await_go(void) {
  puts("ready");
  while (access("go", F_OK) != 0) usleep(10000);
}

static pthread_mutex_t* mutex;
static int owners;

static void* try(void* unused) {
  owners += pthread_mutex_trylock(mutex) == 0;
  return unused;
}

int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  MPI_Win window;
  MPI_Aint size;
  int unit;
  MPI_Win_allocate_shared(rank == 0 ? sizeof *mutex : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &mutex,
                          &window);
  MPI_Win_shared_query(window, 0, &size, &unit, &mutex);
  if (rank == 0) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
    pthread_mutex_init(mutex, &attributes);
    pthread_mutex_lock(mutex);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  await_go();
  for (int i = 0; rank == 1 && i < 1000; ++i) {
    pthread_t thread;
    pthread_create(&thread, 0, try, 0);
    pthread_join(thread, 0);
  }
  if (rank == 1) printf("second owners: %d\n", owners);
  MPI_Win_free(&window);
  MPI_Finalize();
}
