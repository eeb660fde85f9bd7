/* surge RECORDS MIB STEP_MS [BUSY] [RENAMES] [PRINTS]: a ring model that records all it sends, gets
   and writes. With PRINTS it prints a line at each step, which the last rank pads to that width. It
   runs until RECORDS/stop exists. RECORDS must be given to --protect-ignore. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
typedef unsigned long long word;
enum { HALO = 1024, SLICES = 256 };
static word mix(word v) {
  v = (v ^ v >> 31) * 0x9e3779b97f4a7c15ull + 1;
  return v ^ v >> 29;
}
static word clock_ns(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec * 1000000000ull + t.tv_nsec;
}
static void wrong(const char* what, int rank, word step) {
  printf("WRONG %s, rank %d, step %llu\n", what, rank, step);
  fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 3);
}
int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  size_t slice = (size_t)atoi(argv[2]) * 131072 / SLICES;
  int step_ms = atoi(argv[3]), busy = argc > 4 && atoi(argv[4]),
      renames = argc > 5 && atoi(argv[5]);
  char path[4096], stop[4096], line[200];
  snprintf(path, sizeof path, "%s/rank.%d", argv[1], rank),
      snprintf(stop, sizeof stop, "%s/stop", argv[1]);
  int record = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
  snprintf(path, sizeof path, "log.%d", rank);
  int log = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644),
      table = open("table", O_WRONLY | O_CREAT, 0644);
  word *field = malloc(slice * SLICES * 8), x = mix(rank + 1), base = (word)rank << 48, step;
  static word out[HALO], in[2][HALO];
  for (size_t i = 0; i < slice * SLICES; i++) field[i] = mix(base + i);
  for (step = 0;; step++) {
    word turn = step / SLICES, sums[2] = {x, rank == 0 && access(stop, F_OK) == 0};
    for (size_t i = step % SLICES * slice, end = i + slice; i < end; i++) {
      if (field[i] != mix(base + (turn << 32) + i)) wrong("memory", rank, step);
      field[i] = mix(base + ((turn + 1) << 32) + i);
    }
    if (busy) {
      volatile word v = 1;
      for (long i = 0; i < step_ms * 250000L; i++) v = mix(v);
    } else
      usleep(step_ms * 1000);
    for (int i = 0; i < HALO; i++) out[i] = x + i * step;
    MPI_Request r[4];
    for (int side = 0; side < 2; side++) {
      MPI_Irecv(in[side], HALO, MPI_UNSIGNED_LONG_LONG, (rank + (side ? 1 : size - 1)) % size, side,
                MPI_COMM_WORLD, r + side);
      MPI_Isend(out, HALO, MPI_UNSIGNED_LONG_LONG, (rank + (side ? size - 1 : 1)) % size, side,
                MPI_COMM_WORLD, r + 2 + side);
    }
    MPI_Waitall(4, r, MPI_STATUSES_IGNORE);
    for (int i = 0; i < 2 * HALO; i++)
      if (in[i & 1][i / 2] != in[i & 1][0] + i / 2 * step) wrong("message", rank, step);
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UNSIGNED_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (write(record, line,
              sprintf(line, "%llu %llu %llx %llx %llx %llx\n", clock_ns(), step, x, in[0][0],
                      in[1][0], sums[0])) < 0)
      wrong("record", rank, step);
    x = mix(x + 3 * in[0][0] + 5 * in[1][0] + sums[0]);
    int length = sprintf(line, "%llu %llx\n", step, x);
    if (write(log, line, length) != length ||
        pwrite(table, &x, 8, (step % 64 * size + rank) * 8) != 8)
      wrong("write", rank, step);
    if (renames && step % 20 == 0) {
      char to[64];
      sprintf(path, "new.%d", rank), sprintf(to, "restart.%d", rank);
      int file = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
      if (file < 0 || write(file, line, length) != length || close(file) || rename(path, to))
        wrong("restart file", rank, step);
    }
    if (argc > 6 && atoi(argv[6]))
      printf("%*sline %d %llu\n", rank == size - 1 ? atoi(argv[6]) - 1 : 0, "", rank, step),
          fflush(stdout);
    if (sums[1]) break;
  }
  for (size_t i = 0; i < slice * SLICES; i++)
    if (field[i] != mix(base + ((step / SLICES + (i / slice <= step % SLICES)) << 32) + i))
      wrong("memory at the end", rank, step);
  MPI_Finalize();
  if (rank == 0) printf("done %llu\n", step);
}
