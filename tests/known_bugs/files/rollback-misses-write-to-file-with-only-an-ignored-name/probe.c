#include "gate.h"

int main(void) {
  start();
  if (system("echo old >one; ln one two")) return 9;
  gate("a");
  const int file = open("one", O_WRONLY);
  if (!getenv("CONTROL") && rename("two", "box/two")) return 9;
  if (unlink("one") || write(file, "new", 3) != 3) return 9;
  gate("b");
  return MPI_Finalize();
}
