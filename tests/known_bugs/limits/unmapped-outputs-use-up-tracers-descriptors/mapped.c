#include "ctl.h"

/* mapped COUNT map|write: writes small outputs one at a time. At most one is open or mapped. */
int main(int argc, char** argv) {
  begin();
  for (long i = 0; i < atol(argv[1]); i++) {
    char path[64];
    snprintf(path, sizeof path, "tile-%d-%ld", rank, i);
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0644);
    CHECK(file >= 0 && ftruncate(file, sizeof i) == 0);
    if (strcmp(argv[2], "map") == 0) {
      long* view = mmap(NULL, sizeof i, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      CHECK(view != MAP_FAILED);
      *view = i;
      CHECK(munmap(view, sizeof i) == 0);
    } else {
      CHECK(write(file, &i, sizeof i) == sizeof i);
    }
    CHECK(close(file) == 0);
  }
  MPI_Finalize();
}
