#include <mpi.h>

double now(void) { return MPI_Wtime(); }
