// Usage: rotate GATE. Once the gate opens, rank 2 keeps its restart file and writes a new one.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int save(const char* text) {
  FILE* file = fopen("state", "w");
  return file != NULL && fputs(text, file) >= 0 && fclose(file) == 0;
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2 && !save("first")) return 3;
  puts("ready");
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(200000);
  if (rank == 2 && (rename("state", "state.old") != 0 || !save("second"))) return 4;
  MPI_Finalize();
}
