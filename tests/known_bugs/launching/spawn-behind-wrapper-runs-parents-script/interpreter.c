#include <mpi.h>
#include <stdio.h>

int main(int count, char** arguments) {
  MPI_Comm other;
  char* script[] = {"worker.script", NULL};
  MPI_Init(&count, &arguments);
  MPI_Comm_get_parent(&other);
  if (other == MPI_COMM_NULL)
    MPI_Comm_spawn(arguments[0], script, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other,
                   MPI_ERRCODES_IGNORE);
  else
    printf("the child runs %s\n", arguments[1]);
  return MPI_Finalize();
}
