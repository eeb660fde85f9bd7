#include <mpi.h>

/* Spawns one short-lived worker after another, for 20 s. */
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    MPI_Barrier(other);
    MPI_Comm_disconnect(&other);
    return MPI_Finalize();
  }
  for (double began = MPI_Wtime(); MPI_Wtime() < began + 20;) {
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other,
                   MPI_ERRCODES_IGNORE);
    MPI_Barrier(other);
    MPI_Comm_disconnect(&other);
  }
  return MPI_Finalize();
}
