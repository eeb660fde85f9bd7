// Three threads of rank 2 each sleep for 4 s, and then put an "x" into a file. Rank 0 says when
// that rank is dead.
#include "gate.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

static void* write_later(void* name) {
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644),
            way = getenv("CONTROL") ? 'w' : *(char*)name;
  volatile char* map =
      ftruncate(file, 1) == 0 ? mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0) : NULL;
  *map = '-';
  dprintf(file, "-");  // A first call is slow.
  sleep(4);
  if (way == 'w') (void)!write(file, "x", 1);
  if (way == 'd') dprintf(file, "x");
  if (way == 's') syscall(SYS_write, file, "x", 1);
  if (way == 'm') *map = 'x';
  return NULL;
}

int main(void) {
  char* names[] = {"dprintf", "syscall", "mapping"};
  pthread_t thread;
  const int rank = start();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  gate("a");
  for (int index = 0; rank == 2 && index < 3; ++index)
    pthread_create(&thread, NULL, write_later, names[index]);
  if (rank == 0 && MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE))
    puts("rank 2 is dead"), fflush(stdout);
  sleep(100);
}
