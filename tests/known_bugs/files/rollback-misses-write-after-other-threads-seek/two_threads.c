// One thread writes "N" through a descriptor. The other seeks in it, or closes it and opens the
// next log.
#include "gate.h"

#include <pthread.h>
#include <stdatomic.h>

static int file, is_careful;
static atomic_int is_over;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void* write_on(void* unused) {
  while (!is_over) {
    if (is_careful) pthread_mutex_lock(&mutex);
    (void)!write(file, "N", 1);
    if (is_careful) pthread_mutex_unlock(&mutex), usleep(50);
  }
  return NULL;
}

int main(int count, char** words) {
  start();
  const int seeks = strcmp(words[1], "lseek") == 0;
  is_careful = getenv("CONTROL") != NULL;
  file = seeks ? open("data", O_WRONLY) : open("log.0", O_WRONLY | O_APPEND);
  gate("a");
  pthread_t writer;
  pthread_create(&writer, NULL, write_on, NULL);
  for (int turn = 999; turn > 0; --turn) {
    char name[32];
    sprintf(name, "log.%d", turn);
    if (is_careful) pthread_mutex_lock(&mutex);
    if (seeks) {
      lseek(file, turn * 16384, SEEK_SET);
    } else {
      close(file);
      if (open(name, O_WRONLY | O_APPEND) != file) MPI_Abort(MPI_COMM_WORLD, 9);
    }
    if (is_careful) pthread_mutex_unlock(&mutex);
    usleep(300);
  }
  is_over = 1;
  pthread_join(writer, NULL);
  gate("b");
  return MPI_Finalize();
}
