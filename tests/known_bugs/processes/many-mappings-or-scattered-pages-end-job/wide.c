/* Maps many small inputs (`files`), or writes or reads every other page of a large table (`writes`,
 * `reads`). */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  long count = atol(argv[2]), sum = 0;
  char mode = argv[1][0], name[32];
  MPI_Init(&argc, &argv);
  volatile char* table = mode == 'f' ? NULL : calloc(count, 8192);
  for (long index = 0; index < count; ++index) {
    if (mode == 'w') table[index * 8192] = 1;
    if (mode == 'r') sum += table[index * 8192];
    if (mode != 'f') continue;
    sprintf(name, "tiles/%ld", index);
    int file = open(name, O_RDONLY);
    sum += *(char*)mmap(NULL, 1, PROT_READ, MAP_PRIVATE, file, 0);
    close(file);
  }
  puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
  printf("done %ld\n", sum);
  return MPI_Finalize();
}
