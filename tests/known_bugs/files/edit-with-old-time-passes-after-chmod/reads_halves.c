// Reads the start of its input before the gates, and the middle after them. In between it gives the
// file a mode.
#include "gate.h"

#include <sys/stat.h>

int main(int count, char** words) {
  char seen[3] = "";
  start();
  const int input = open(words[1], O_RDONLY);
  (void)!read(input, seen, 1);
  gate("a");
  if (!getenv("CONTROL")) chmod(words[1], 0640);
  gate("b");
  (void)!pread(input, seen + 1, 1, 500000);
  FILE* result = fopen("result", "w");
  fputs(seen, result);
  fclose(result);
  return MPI_Finalize();
}
