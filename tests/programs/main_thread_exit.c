// The main thread leaves by pthread_exit, and another does the work. The argument says which of the
// two calls MPI_Init. Nobody calls exit.
#include <errno.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static pthread_t main_thread;
static pthread_mutex_t held_by_main;
static char message[1 << 20];

static void initialize(void) {
  int flag = 0;
  MPI_Initialized(&flag);
  if (!flag) MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &flag);
}

static void* work(void* unused) {
  void* result = NULL;
  pthread_join(main_thread, &result);
  if (pthread_mutex_trylock(&held_by_main) != EOWNERDEAD) result = NULL;
  initialize();
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready");
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10000);
  if (rank == 0) memset(message, 'm', sizeof message);
  MPI_Bcast(message, sizeof message, MPI_CHAR, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  // It is left in the buffer, for exit to flush.
  if (result == message && message[sizeof message - 1] == 'm') printf("passed rank=%d\n", rank);
  return unused;
}

int main(int argc, char** argv) {
  if (argc > 1 && strcmp(argv[1], "main") == 0) initialize();
  main_thread = pthread_self();
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t* unmapped =
      mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_mutex_init(unmapped, &robust);
  pthread_mutex_lock(unmapped);
  pthread_mutex_init(&held_by_main, &robust);
  pthread_mutex_lock(&held_by_main);
  mprotect(unmapped, 1, PROT_NONE);
  pthread_t worker;
  pthread_create(&worker, NULL, work, NULL);
  pthread_detach(worker);
  pthread_exit(message);
}
