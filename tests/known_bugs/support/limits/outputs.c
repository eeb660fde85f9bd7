#include "ctl.h"

/* outputs COUNT: each rank writes and closes that many files of 8 bytes, and never uses them again.
 */
int main(int argc, char** argv) {
  begin();
  for (long i = 0; i < atol(argv[1]); i++) {
    char path[64];
    snprintf(path, sizeof path, "field-%05d-%06ld.dat", rank, i);
    int file = open(path, O_WRONLY | O_CREAT, 0644);
    CHECK(file >= 0 && write(file, &i, sizeof i) == sizeof i && close(file) == 0);
  }
  stage("1");
  MPI_Finalize();
}
