#include "gate.h"

#include <pthread.h>
#include <stdatomic.h>
#include <sys/sendfile.h>

static int data;
static atomic_int seeks, is_over;

static void* seek_about(void* unused) {
  for (; !is_over; ++seeks) lseek(data, rand() % (63 << 20), SEEK_SET);
  return unused;
}

int main(void) {
  start();
  const int source = open("source", O_RDONLY);
  data = open("data", O_WRONLY);
  gate("a");
  pthread_t seeker;
  pthread_create(&seeker, NULL, seek_about, NULL);
  // Only a call during which the other thread has run counts.
  for (int overlaps = 0; overlaps < 50;) {
    const int before = seeks;
    off_t from = 0;
    if ((getenv("CONTROL") ? write(data, "N", 1) : sendfile(data, source, &from, 1)) != 1) return 9;
    overlaps += seeks != before;
  }
  is_over = 1;
  pthread_join(seeker, NULL);
  gate("b");
  return MPI_Finalize();
}
