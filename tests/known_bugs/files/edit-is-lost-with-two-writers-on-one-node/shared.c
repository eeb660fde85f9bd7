// Two ranks fill one file in turns. Rank 0 notes in `seen` what it finds where it writes next.
#include "gate.h"

enum { record_size = 100000 };

static char record[record_size];

int main(void) {
  int rank = start();
  memset(record, 'r', record_size);
  int file = open("table", O_RDWR | O_CREAT, 0644);
  gate("a");
  off_t place = rank * record_size;
  for (int i = 0; i < 20; ++i, place += 2 * record_size) pwrite(file, record, record_size, place);
  gate("edit");
  char found[10] = "";
  pread(file, found, sizeof found - 1, place);
  pwrite(file, record, record_size, place);
  if (rank == 0) {
    FILE* seen = fopen("seen", "w");
    fprintf(seen, "%s\n", found);
    fclose(seen);
  }
  gate("b");
  MPI_Finalize();
}
