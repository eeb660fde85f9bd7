#include "ctl.h"

/* live COUNT: each rank keeps that many small files mapped for writing. */
int main(int argc, char** argv) {
  begin();
  for (long i = 0; i < atol(argv[1]); i++) {
    char path[64];
    snprintf(path, sizeof path, "array-%d-%ld", rank, i);
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0644);
    CHECK(file >= 0 && write(file, &i, sizeof i) == sizeof i);
    CHECK(mmap(NULL, sizeof i, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED &&
          close(file) == 0);
  }
  stage("1");
  MPI_Finalize();
}
