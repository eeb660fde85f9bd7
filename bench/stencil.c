/* An ordinary program for bench/protect.py: stencil MIB STEPS
 *
 * Each step rewrites all of its memory, exchanges a halo, sums over all ranks and appends a line to
 * a file. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { halo = 4096 };

int main(int argc, char** argv) {
  int rank = 0, ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const size_t count = ((size_t)atoi(argv[1]) << 20) / sizeof(double);
  double* field = malloc(count * sizeof(double));
  for (size_t i = 0; i < count; ++i) field[i] = (double)(i + rank);

  FILE* log = rank == 0 ? fopen("stencil.log", "w") : NULL;
  const double began = MPI_Wtime();
  for (int step = 0; step < atoi(argv[2]); ++step) {
    MPI_Sendrecv(field, halo, MPI_DOUBLE, (rank + 1) % ranks, 0, field + count - halo, halo,
                 MPI_DOUBLE, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (size_t i = 0; i + 1 < count; ++i) field[i] = 0.5 * (field[i] + field[i + 1]);
    double sum = field[count / 2];
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (log != NULL) fprintf(log, "%d %.17g\n", step, sum), fflush(log);
  }
  if (rank == 0) printf("steps seconds=%f\n", MPI_Wtime() - began);
  MPI_Finalize();
  return 0;
}
