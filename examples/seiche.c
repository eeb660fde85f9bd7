/* An ordinary MPI program, with no code for faults. Water sloshes in a long lake, and a tide gauge
 * at its western shore is written to a file.
 *
 *   mpicc seiche.c -o seiche -lm
 *   mpiexec -n 8 --local-nodes 4 --protect --checkpoint-every 1s ./seiche gauge.txt
 *
 * Kill any rank, or any node: gauge.txt comes out the same.
 */
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { cells = 50, records = 60, steps_per_record = 50 };
static const double gravity = 9.81, depth = 20, cell_width = 100, time_step = 5;

/* A staggered grid: velocity[i] lies between level[i - 1] and level[i]. Both have a ghost value. */
static double level[1 + cells], velocity[1 + cells + 1];

static void advance(int west, int east) {
  MPI_Sendrecv(&level[cells], 1, MPI_DOUBLE, east, 0, &level[0], 1, MPI_DOUBLE, west, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = west == MPI_PROC_NULL ? 2 : 1; i <= cells; ++i)
    velocity[i] -= gravity * time_step / cell_width * (level[i] - level[i - 1]);
  MPI_Sendrecv(&velocity[1], 1, MPI_DOUBLE, west, 0, &velocity[cells + 1], 1, MPI_DOUBLE, east, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = 1; i <= cells; ++i)
    level[i] -= depth * time_step / cell_width * (velocity[i + 1] - velocity[i]);
  usleep(2000); /* A real model would compute for this long. */
}

int main(int argc, char** argv) {
  int rank = 0, size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 1; i <= cells; ++i) level[i] = exp(-pow((rank * cells + i) / 40.0, 2));

  for (int record = 1; record <= records; ++record) {
    for (int step = 0; step < steps_per_record; ++step)
      advance(rank > 0 ? rank - 1 : MPI_PROC_NULL, rank < size - 1 ? rank + 1 : MPI_PROC_NULL);
    if (rank != 0) continue;
    FILE* gauge = fopen(argc > 1 ? argv[1] : "gauge.txt", record == 1 ? "w" : "a");
    if (gauge == NULL) MPI_Abort(MPI_COMM_WORLD, 1);
    fprintf(gauge, "%6.0f s  %+.17f m\n", record * steps_per_record * time_step, level[1]);
    fclose(gauge);
    if (record % 10 == 0) printf("record %d of %d\n", record, records);
  }
  MPI_Finalize();
  return 0;
}
