/* Four ranks interleave their longs in an external32 file. The stride is in bytes of the file, from
 * MPI_File_get_type_extent. */
#include <mpi.h>
#include <stdio.h>

enum { count = 8 };

int main(int argc, char** argv) {
  int rank, size, wrong = 0, all_wrong;
  long values[count], back[count] = {0};
  MPI_Aint width;
  MPI_Offset length;
  MPI_Datatype filetype;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "longs", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_LONG, MPI_LONG, "external32", MPI_INFO_NULL);
  MPI_File_get_type_extent(file, MPI_LONG, &width);
  MPI_Type_create_hvector(count, 1, size * width, MPI_LONG, &filetype);
  MPI_Type_commit(&filetype);
  MPI_File_set_view(file, rank * width, MPI_LONG, filetype, "external32", MPI_INFO_NULL);
  for (int i = 0; i < count; ++i) values[i] = 1 + i * size + rank;
  MPI_File_write_all(file, values, count, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_sync(file), MPI_Barrier(MPI_COMM_WORLD), MPI_File_sync(file);
  MPI_File_read_at_all(file, 0, back, count, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_get_size(file, &length);
  for (int i = 0; i < count; ++i) wrong += back[i] != values[i];
  MPI_Allreduce(&wrong, &all_wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0)
    printf("%d of %d values read back wrong; the file has %lld bytes of %ld\n", all_wrong,
           count * size, (long long)length, (long)(count * size * width));
  MPI_File_close(&file);
  MPI_Finalize();
  return 0;
}
