// Keeps a sum of a window up to date. Its pages are read-only, so that the first write to each
// marks it as dirty.
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { page = 4096, pages = 64 };
static volatile char *array, is_dirty[pages];

static void on_write(int number, siginfo_t* fault, void* context) {
  size_t index = ((char*)fault->si_addr - array) / page;
  if (index >= pages) _exit(4);
  is_dirty[index] = 1;
  mprotect((char*)array + index * page, page, PROT_READ | PROT_WRITE);
}

int main(int count, char** arguments) {
  int stop = 0, sum = 0;
  char* base;
  MPI_Win window;
  MPI_Init(&count, &arguments);
  MPI_Win_allocate((pages + 1) * page, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  array = (char*)(((uintptr_t)base + page - 1) & -page);
  for (int i = 0; i < pages * page; ++i) array[i] = 0;
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_write, .sa_flags = SA_SIGINFO}, 0);
  if (mprotect((char*)array, pages * page, PROT_READ) != 0) return 2;
  puts("ready"), fflush(stdout);
  while (!stop) {
    usleep(20000);
    stop = access("gates/stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (int i = 0; i < pages; i += 2) array[i * page] = 1;
  for (int i = 0; i < pages; ++i) sum += is_dirty[i] ? array[i * page] : 0;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("sum %d\n", sum);
  mprotect((char*)array, pages * page, PROT_READ | PROT_WRITE);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
