#include "gate.h"

#include <sys/file.h>
#include <sys/mman.h>

int main(void) {
  start();
  if (system("echo hello >table")) return 9;
  const int file = open("table", O_RDONLY);
  if (mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED || flock(file, LOCK_EX)) return 9;
  FILE* const command = popen("exec cat", "w");
  close(file);
  gate("a"), gate("b");
  pclose(command);
  printf("second lock %d\n", flock(open("table", O_RDONLY), LOCK_EX | LOCK_NB));
  return MPI_Finalize();
}
