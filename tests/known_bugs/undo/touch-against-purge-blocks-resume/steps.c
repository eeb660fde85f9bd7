// Appends a record for each step. After step 100 it waits for the file `go`.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  MPI_Init(NULL, NULL);
  for (int step = 0; step < 200; ++step) {
    FILE* file = fopen("records", "a");
    fprintf(file, "%d\n", step), fclose(file);
    if (step == 100) puts("waiting"), fflush(stdout);
    while (step == 100 && access("go", F_OK) != 0) usleep(10000);
  }
  return MPI_Finalize();
}
