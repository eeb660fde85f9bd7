#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* splits COUNT node|rank|half: keeps COUNT communicators in each rank. */
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, count = atoi(argv[1]), made = 0, error = MPI_SUCCESS, length;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (MPI_Comm part; made < count && error == MPI_SUCCESS; made += error == MPI_SUCCESS) {
    if (strcmp(argv[2], "node") == 0)
      error = MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part);
    else
      error =
          MPI_Comm_split(MPI_COMM_WORLD, strcmp(argv[2], "rank") == 0 ? rank : rank % 2, 0, &part);
  }
  char text[MPI_MAX_ERROR_STRING];
  MPI_Error_string(error, text, &length);
  if (rank == 0) printf("made %d: %s\n", made, text);
  MPI_Finalize();
}
