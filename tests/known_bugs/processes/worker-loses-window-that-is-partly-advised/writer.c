#include "gate.h"

#include <sys/mman.h>
#include <sys/wait.h>

int main(void) {
  int rank = start(), go[2], status = 0;
  char *field, byte = 0;
  MPI_Comm node;
  MPI_Win window;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Win_allocate_shared(1 << 20, 1, MPI_INFO_NULL, node, &field, &window);
  madvise(field + (-(size_t)field & 4095), 1 << 19, MADV_HUGEPAGE);
  strcpy(field, "field");
  if (pipe(go) != 0) abort();
  if (rank == 0 && fork() == 0)
    _exit(read(go[0], &byte, 1) != 1 || dprintf(creat("result", 0644), "%s", field) < 0);
  gate("a");
  gate("b");
  if (write(go[1], &byte, 1) != 1) abort();
  if (wait(&status) > 0) fprintf(fopen("child", "w"), "%d", status);
  MPI_Win_free(&window);
  MPI_Finalize();
}
