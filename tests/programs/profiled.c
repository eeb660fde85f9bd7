// A program that counts calls on files under a mutex, as a preloaded I/O profiler does. Its main
// thread holds that mutex nearly all the time.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default")))

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static long counted(long result) {
  pthread_mutex_lock(&mutex);
  pthread_mutex_unlock(&mutex);
  return result;
}

INTERPOSED int close(int file) { return (int)counted(syscall(SYS_close, file)); }

INTERPOSED off_t lseek(int file, off_t offset, int origin) {
  return counted(syscall(SYS_lseek, file, offset, origin));
}

INTERPOSED ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  return counted(syscall(SYS_pread64, file, bytes, size, offset));
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (; access("stop", F_OK) != 0; usleep(1000)) {
    pthread_mutex_lock(&mutex);
    usleep(50000);
    pthread_mutex_unlock(&mutex);
  }
  MPI_Finalize();
  puts("passed rank=0");
  return 0;
}
