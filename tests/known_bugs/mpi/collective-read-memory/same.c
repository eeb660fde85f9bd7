/* Every rank reads the same 4 MB, in rows of 4000 bytes, with one collective call. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

enum { rows = 1024, row = 4000, pitch = 4096 };
static char data[rows * pitch];

static long peak_kib(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_File file;
  MPI_Datatype block;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "grid", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_Type_vector(rows, row, pitch, MPI_BYTE, &block);
  MPI_Type_commit(&block);
  MPI_File_set_view(file, 0, MPI_BYTE, block, "native", MPI_INFO_NULL);
  memset(data, 1, sizeof data);
  long before = peak_kib(), most;
  MPI_File_read_all(file, data, rows * row, MPI_BYTE, MPI_STATUS_IGNORE);
  long grown = (peak_kib() - before) / 1024;
  MPI_Reduce(&grown, &most, 1, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%ld\n", most);
  MPI_File_close(&file);
  MPI_Finalize();
  return 0;
}
