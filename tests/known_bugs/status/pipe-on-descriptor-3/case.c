#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  char target[256] = "";
  if (readlink("/proc/self/fd/3", target, sizeof target - 1) < 0) target[0] = 0;
  if (write(3, "42\n", 3) == 3)
    printf("the write went to %s\n", target);
  else
    puts("the write failed");
  MPI_Finalize();
}
