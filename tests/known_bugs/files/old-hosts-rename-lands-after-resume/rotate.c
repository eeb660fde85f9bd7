// Usage: rotate GATE. Once the gate opens, it keeps the last restart file and writes a new one.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int save(const char* text) {
  FILE* file = fopen("state", "w");
  return file != NULL && fputs(text, file) >= 0 && fclose(file) == 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (!save("first")) return 3;
  puts("ready");
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(200000);
  if (rename("state", "state.old") != 0 || !save("second")) return 4;
  MPI_Finalize();
}
