// Usage: records [MODULE]. Rank 0 opens the module, and then sends two packed records.
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

struct __attribute__((packed)) Record {
  double first;
  char flag;
  double second;
};

int main(int argc, char** argv) {
  int rank;
  MPI_Datatype pair;
  struct Record records[3] = {{1, 0, 2}, {3, 0, 4}}, got[3] = {0};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 && argc > 1 && dlopen(argv[1], RTLD_NOW) == NULL) return 3;
  MPI_Type_create_hvector(2, 1, 9, MPI_DOUBLE, &pair);
  MPI_Type_commit(&pair);
  if (rank == 0) MPI_Send(records, 2, pair, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Recv(got, 2, pair, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("got %g %g %g %g\n", got[0].first, got[0].second, got[1].first, got[1].second);
  }
  MPI_Finalize();
}
