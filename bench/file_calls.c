// What one call costs, in microseconds, for the kinds that --protect watches and one that it does
// not. Run one rank in an empty folder, with and without --protect: see watching.py.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { block_size = 4096, call_count = 5000 };

static char block[block_size];
static int file;

static void check(long result) {
  if (result < 0) abort();
}

static void unwatched(int index) { check(syscall(SYS_getppid) + index); }
static void not_a_file(int index) { check(write(file, block, 1 + index % 2)); }
static void append(int index) { check(write(file, block, block_size) + index); }
static void overwrite(int index) {
  check(pwrite(file, block, block_size, (long)index * block_size));
}

static void reopen_and_append(int index) {
  const int reopened = open("data", O_WRONLY | O_APPEND);
  check(write(reopened, block, block_size) + index);
  close(reopened);
}

static void create_and_rename(int index) {
  const int created = open("new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
  check(write(created, block, block_size) + index);
  close(created);
  check(rename("new", "result"));
}

static void measure(const char* name, void (*call)(int), const char* path) {
  file = open(path, O_WRONLY | O_CREAT, 0600);
  const double began = MPI_Wtime();
  for (int index = 0; index < call_count; ++index) call(index);
  printf("%s %.3f\n", name, (MPI_Wtime() - began) / call_count * 1e6);
  close(file);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  measure("unwatched", unwatched, "/dev/null");
  measure("not_a_file", not_a_file, "/dev/null");
  measure("append", append, "data");
  measure("overwrite", overwrite, "old");  // The caller has filled it.
  measure("reopen_and_append", reopen_and_append, "data");
  measure("create_and_rename", create_and_rename, "data");
  return MPI_Finalize();
}
