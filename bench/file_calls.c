// file_calls COUNT CASE...: what one call costs when every rank makes it COUNT times. Rank 0 prints
// the microseconds until all ranks are done, divided by COUNT. Run it in an empty folder, with and
// without --protect: see watching.py.
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { block_size = 4096, line_size = 80, fields_per_folder = 11 };

static char block[block_size];
static char own_name[32];
static int rank, file;

static void check(long result) {
  if (result < 0) abort();
}

static void unwatched(int index) { check(syscall(SYS_getppid) + index); }
static void not_a_file(int index) { check(write(file, block, 1 + index % 2)); }
static void append_line(int index) { check(write(file, block + index % line_size, line_size)); }
static void append(int index) { check(write(file, block, block_size) + index); }
static void overwrite(int index) {
  check(pwrite(file, block, block_size, (long)index * block_size));
}

static void reopen_and_append(int index) {
  const int reopened = open(own_name, O_WRONLY | O_APPEND);
  check(write(reopened, block, block_size) + index);
  close(reopened);
}

// One record of a model's output: each rank writes a file and renames it, and waits for the others.
static void renamed_record(int index) {
  char name[64];
  snprintf(name, sizeof name, "record.%d.%d", index, rank);
  const int created = open(own_name, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  check(write(created, block, block_size));
  close(created);
  check(rename(own_name, name));
  MPI_Barrier(MPI_COMM_WORLD);
}

// A field of an output, as OpenFOAM writes it: it makes sure of the folder, and looks for older
// files.
static void new_field(int index) {
  char folder[64], name[96], packed[96];
  snprintf(folder, sizeof folder, "%s.%d", own_name, index / fields_per_folder);
  snprintf(name, sizeof name, "%s/%d", folder, index);
  snprintf(packed, sizeof packed, "%s/%d.gz", folder, index);
  struct stat status;
  check(mkdir(folder, 0700) == 0 || errno == EEXIST ? 0 : -1);
  check(lstat(packed, &status) == 0 || lstat(name, &status) == 0 ? -1 : 0);
  const int created = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  check(write(created, block, block_size));
  close(created);
  if ((index + 1) % fields_per_folder == 0) MPI_Barrier(MPI_COMM_WORLD);
}

static const struct {
  const char* name;
  void (*call)(int index);
  const char* path;  // Of `file`.
} cases[] = {
    {"unwatched", unwatched, "/dev/null"},
    {"not_a_file", not_a_file, "/dev/null"},
    {"append_line", append_line, own_name},
    {"append", append, own_name},
    {"overwrite", overwrite, "old"},  // The caller has filled it.
    {"reopen_and_append", reopen_and_append, own_name},
    {"renamed_record", renamed_record, "/dev/null"},
    {"new_field", new_field, "/dev/null"},
};

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  srand(rank);
  for (int index = 0; index < block_size; ++index) block[index] = (char)rand();
  for (int word = 2; word < argc; ++word) {
    size_t chosen = 0;
    while (strcmp(cases[chosen].name, argv[word]) != 0)
      check(++chosen < sizeof cases / sizeof *cases ? 0 : -1);
    snprintf(own_name, sizeof own_name, "data.%d.%d", word, rank);
    check(file = open(cases[chosen].path, O_WRONLY | O_CREAT, 0600));
    const int count = atoi(argv[1]);
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int index = 0; index < count; ++index) cases[chosen].call(index);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%s %.3f\n", argv[word], (MPI_Wtime() - began) / count * 1e6);
    close(file);
  }
  return MPI_Finalize();
}
