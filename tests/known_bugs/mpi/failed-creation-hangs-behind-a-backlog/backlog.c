/* Rank 0 has started argv[1] sends of 32 KiB to rank 2, which receives them later. Meanwhile all
   duplicate the world, and rank 3 dies before it has waited for that. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char record[32 << 10];

static void test_for(double seconds, int count, MPI_Request* requests) {
  int flag;
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) {
    MPI_Testall(count, requests, &flag, MPI_STATUSES_IGNORE);
    MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  int rank, flag = 1;
  const int records = atoi(argv[1]);
  MPI_Request duplication, *sends = malloc(records * sizeof *sends);
  MPI_Comm copy;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  const int own_sends = rank == 0 ? records : 0;
  for (int i = 0; i < own_sends; ++i)
    MPI_Isend(record, sizeof record, MPI_BYTE, 2, 0, MPI_COMM_WORLD, &sends[i]);
  test_for(2, own_sends, sends);

  MPI_Comm_idup(MPI_COMM_WORLD, &copy, &duplication);
  if (rank == 3) sleep(1), raise(SIGKILL);
  const int error = MPI_Wait(&duplication, MPI_STATUS_IGNORE);
  printf("rank %d returned %s\n", rank,
         error == MPIX_ERR_PROC_FAILED ? "PROC_FAILED" : "otherwise");

  for (int i = 0; i < records && rank == 2; ++i)
    MPI_Recv(record, sizeof record, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Waitall(own_sends, sends, MPI_STATUSES_IGNORE);
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  MPI_Finalize();
}
