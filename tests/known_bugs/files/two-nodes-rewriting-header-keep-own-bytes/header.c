// Two ranks add records to one file. After each step, one of them rewrites parts of its header.
#include "gate.h"

static unsigned seed = 1;

static void put(int file, off_t place, int size, int is_mine) {
  static char bytes[5000];
  int is_blank = rand_r(&seed) % 8 == 0;
  for (int at = 0; at < size; ++at) bytes[at] = is_blank ? 0 : rand_r(&seed);
  if (is_mine) pwrite(file, bytes, size, place);
}

int main(void) {
  int rank = start();
  int file = open("table", O_RDWR | O_CREAT, 0644);
  gate("a");
  off_t end = 0;
  for (int step = 0; step < 30; ++step) {
    for (int i = 0; i < 120; ++i, end += 3000) put(file, end, 3000, i % 2 == rank);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < 20; ++i) {
      int place = rand_r(&seed) % 3000;
      put(file, place, 1 + rand_r(&seed) % 300, step % 2 == rank);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  gate("b");
  MPI_Finalize();
}
