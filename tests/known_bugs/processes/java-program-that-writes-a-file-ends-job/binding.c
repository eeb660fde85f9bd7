#include <mpi.h>

void Java_Model_start(void) { MPI_Init(0, 0); }
void Java_Model_barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
void Java_Model_end(void) { MPI_Finalize(); }
