#include "ctl.h"

/* output MIB: begins a shared output of that size. Each rank has written only the start of its
 * part. */
int main(int argc, char** argv) {
  begin();
  MPI_Offset part = ((MPI_Offset)atol(argv[1]) << 20) / size;
  stage("1");
  MPI_File file;
  CHECK(MPI_File_open(MPI_COMM_WORLD, "restart", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                      &file) == 0);
  CHECK(MPI_File_write_at(file, rank * part, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) == 0);
  stage("2");
  MPI_File_close(&file);
  MPI_Finalize();
}
