/* Usage: file_io PATH MIB_A_RANK PIECE_BYTES...
 * Collective writes and reads of one shared file, in which the ranks' pieces take turns, as IOR's
 * do. A piece as large as a rank's data makes the access contiguous. Any MPI can run it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static void check(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "file_io: %s\n", what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

/* The time includes opening and closing. */
static double time_access(const char* path, int is_write, int* data, int count, int piece) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Datatype pieces;
  MPI_Type_vector(count / piece, piece, piece * ranks, MPI_INT, &pieces);
  MPI_Type_commit(&pieces);

  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  MPI_File file;
  const int amode = is_write ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY;
  check(MPI_File_open(MPI_COMM_WORLD, path, amode, MPI_INFO_NULL, &file) == 0, "cannot open");
  MPI_File_set_view(file, 4L * piece * rank, MPI_INT, pieces, "native", MPI_INFO_NULL);
  const int error = is_write ? MPI_File_write_all(file, data, count, MPI_INT, MPI_STATUS_IGNORE)
                             : MPI_File_read_all(file, data, count, MPI_INT, MPI_STATUS_IGNORE);
  check(error == 0 && MPI_File_close(&file) == 0, "the access failed");
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Type_free(&pieces);
  return MPI_Wtime() - start;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  check(argc > 3, "usage: file_io PATH MIB_A_RANK PIECE_BYTES...");
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int count = atoi(argv[2]) << 18;
  int* data = malloc(4L * count);
  for (int argument = 3; argument < argc; ++argument) {
    const int piece = atoi(argv[argument]) / 4;
    for (int index = 0; index < count; ++index) data[index] = index ^ rank << 24;
    const double writing = time_access(argv[1], 1, data, count, piece);
    for (int index = 0; index < count; ++index) data[index] = -1;
    const double reading = time_access(argv[1], 0, data, count, piece);
    for (int index = 0; index < count; ++index)
      check(data[index] == (index ^ rank << 24), "wrong data");
    if (rank != 0) continue;
    MPI_File_delete(argv[1], MPI_INFO_NULL);
    printf("piece=%d write_ms=%.1f read_ms=%.1f\n", 4 * piece, 1e3 * writing, 1e3 * reading);
  }
  free(data);
  MPI_Finalize();
  return 0;
}
