// Holds locks, local storage and a file named by its pid through every step, until a file named
// `stop` exists. The test compiles it, with -fopenmp.
#define _GNU_SOURCE
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { thread_count = 3, additions = 1000 };

static long own_steps;
#pragma omp threadprivate(own_steps)

static void check(int holds, const char* what) {
  if (holds) return;
  printf("wrong at %s\n", what);
  MPI_Abort(MPI_COMM_WORLD, 99);
}

static FILE* open_scratch(const char* mode) {
  char name[32];
  snprintf(name, sizeof name, "scratch.%d", getpid());
  FILE* file = fopen(name, mode);
  check(file != NULL, "the file named by pid");
  return file;
}

static long add_in_parallel(long step) {
  static pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  long sum = 0;
#pragma omp parallel num_threads(thread_count)
  {
    check(own_steps++ == step, "local storage");
    pthread_mutex_lock(&recursive);
    for (int count = 0; count < additions; ++count) {
      pthread_mutex_lock(&recursive);
      ++sum;
      check(pthread_mutex_unlock(&recursive) == 0, "the inner lock");
    }
    const double began = MPI_Wtime();
    check(usleep(5000) == 0 && MPI_Wtime() - began >= 0.005, "the sleep");
    check(pthread_mutex_unlock(&recursive) == 0, "the outer lock");
  }
  return sum;
}

int main(int argc, char** argv) {
  int rank = 0;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  fclose(open_scratch("w"));
  for (long step = 0, stops = 0; !stops; ++step) {
    check(add_in_parallel(step) == thread_count * additions, "the sum");
    fclose(open_scratch("r"));
    stops = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  printf("passed rank=%d\n", rank);
  return 0;
}
