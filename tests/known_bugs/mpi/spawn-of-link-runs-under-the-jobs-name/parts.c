#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Comm other;
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_get_parent(&other);
  char* arguments[] = {getenv("CONTROL") ? "worker" : NULL, NULL};
  if (other != MPI_COMM_NULL) {
    printf("the child is the %s\n", strstr(argv[argc - 1], "worker") ? "worker" : "model");
  } else if (MPI_Comm_spawn("./worker", arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                            MPI_ERRCODES_IGNORE)) {
    puts("refused");
  }
  return MPI_Finalize();
}
