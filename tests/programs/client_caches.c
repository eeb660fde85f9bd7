// client_caches FOLDER...: two ranks on two NFS clients use files in each folder, in ways that are
// right only if nothing else fills their clients' caches or hides their errors. At each gate, rank
// 0 prints `at NAME` and waits for the file NAME.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { record_size = 1000, folders_max = 2 };

static int rank;

static void require(int is_true) {
  if (!is_true) perror("client_caches"), exit(1);
}

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void gate(const char* name) {
  meet();
  if (rank == 0) dprintf(STDOUT_FILENO, "at %s\n", name);
  for (int is_open = 0; !is_open; usleep(20000)) {
    is_open = rank == 0 && access(name, F_OK) == 0;
    MPI_Bcast(&is_open, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
}

static const char* in(const char* folder, const char* name) {
  static char path[256];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  return path;
}

static int open_output(const char* path) {
  const int file = open(path, O_WRONLY | O_CREAT, 0644);
  require(file >= 0);
  return file;
}

// Record 0 is all `a`, record 1 all `b`, and so on.
static void put_record(int file, long number) {
  char record[record_size];
  memset(record, 'a' + (int)number, sizeof record);
  require(pwrite(file, record, sizeof record, number * record_size) == record_size);
}

static int open_with_slots(const char* path, long count) {
  if (rank == 0) {
    const int file = open_output(path);
    require(ftruncate(file, count * record_size) == 0 && close(file) == 0);
  }
  meet();
  return open_output(path);
}

static void share_a_page(const char* folder) {
  const int file = open_with_slots(in(folder, "page"), 2);
  put_record(file, rank);
  meet();
  require(close(file) == 0);
}

// Rank 0 first changes the folder while rank 1's part is still empty.
static void ask_for_size(const char* folder) {
  int file = rank == 1 ? open_output(in(folder, "parts/1")) : -1;
  meet();
  if (rank == 0) file = open_output(in(folder, "parts/0"));
  meet();
  if (rank == 1) put_record(file, 0);
  require(close(file) == 0);
  meet();
  struct stat part;
  if (rank == 0 && stat(in(folder, "parts/1"), &part) == 0)
    dprintf(STDOUT_FILENO, "part size=%ld\n", (long)part.st_size);
}

static void write_in_turn(int file, long number) {
  if (rank == number % 2) put_record(file, number), require(fsync(file) == 0);
  meet();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int count = argc - 1;
  char** folders = argv + 1;
  int turns[folders_max];
  int series[folders_max];
  require(count <= folders_max);
  for (int each = 0; each < count; ++each) {
    share_a_page(folders[each]);
    ask_for_size(folders[each]);
    turns[each] = open_with_slots(in(folders[each], "turns"), 3);
    write_in_turn(turns[each], 0);
    write_in_turn(turns[each], 1);
    series[each] = open_output(in(folders[each], "series"));
  }
  gate("third");
  for (int each = 0; each < count; ++each) write_in_turn(turns[each], 2);
  gate("frame");
  for (int each = 0; each < count && rank == 0; ++each) {
    const int file = open_output(in(folders[each], "ignored/frame"));
    put_record(file, 0);
    close(file);  // Like most programs, it does not check this.
  }
  gate("series");
  for (int each = 0; each < count && rank == 0; ++each) put_record(series[each], 0);
  gate("end");
  return MPI_Finalize();
}
