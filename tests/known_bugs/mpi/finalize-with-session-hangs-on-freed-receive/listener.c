#include <mpi.h>
#include <stdio.h>

int main(void) {
  static int word;
  MPI_Session session;
  MPI_Request request;
  MPI_Init(NULL, NULL);
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
  fputs("finalizing\n", stderr);
  MPI_Finalize();
  return MPI_Session_finalize(&session);
}
