#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm other;
  char name[16];
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    MPI_Comm_disconnect(&other);
    MPI_Finalize();
    return fclose(fopen(argv[1], "w"));
  }
  for (int worker = 0; worker < 10; worker++) {
    snprintf(name, sizeof name, "result.%d", worker);
    MPI_Comm_spawn(argv[0], (char*[]){name, NULL}, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                   MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&other);
  }
  puts("spawned all"), fflush(stdout);
  while (access("result.0", F_OK) != 0) usleep(10000);
  MPI_Finalize();
  return 0;
}
