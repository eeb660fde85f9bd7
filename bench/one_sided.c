/* Usage: one_sided create|allocate
 * Rank 0 accesses the last rank's window, as IMB-RMA and OSU's cases do. Each figure is the median
 * of an operation's times, in microseconds. Any MPI can run it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { bytes_max = 4 << 20, samples = 101, burst = 64 };

static MPI_Win win;
static int is_origin;
static int target;
static char* buffer;

static void put(int bytes) { MPI_Put(buffer, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win); }

static void put_flush(int bytes) {
  put(bytes);
  MPI_Win_flush(target, win);
}

static void get_flush(int bytes) {
  MPI_Get(buffer, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win);
  MPI_Win_flush(target, win);
}

static void accumulate_flush(int bytes) {
  MPI_Accumulate(buffer, bytes / 8, MPI_LONG, target, 0, bytes / 8, MPI_LONG, MPI_SUM, win);
  MPI_Win_flush(target, win);
}

static void fetch_and_op_flush(int bytes) {
  MPI_Fetch_and_op(buffer, buffer + bytes, MPI_LONG, target, 0, MPI_SUM, win);
  MPI_Win_flush(target, win);
}

static void burst_flush(int bytes) {
  for (int index = 0; index < burst; ++index)
    MPI_Put(buffer, bytes, MPI_BYTE, target, (MPI_Aint)index * bytes, bytes, MPI_BYTE, win);
  MPI_Win_flush(target, win);
}

static void lock_put_unlock(int bytes) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  put(bytes);
  MPI_Win_unlock(target, win);
}

static void put_fence(int bytes) {
  if (is_origin) put(bytes);
  MPI_Win_fence(0, win);
}

static int compare(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) -
         (*(const double*)left < *(const double*)right);
}

static void measure(const char* name, void (*operation)(int), int bytes) {
  const int repeats = bytes > 4096 ? 1 : 10;
  double times[samples];
  for (int sample = 0; sample < samples; ++sample) {
    const double start = MPI_Wtime();
    for (int repeat = 0; repeat < repeats; ++repeat) operation(bytes);
    times[sample] = (MPI_Wtime() - start) / repeats * 1e6;
  }
  qsort(times, samples, sizeof *times, compare);
  if (is_origin) printf("%s %d %.3f\n", name, bytes, times[samples / 2]);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &target);
  --target;
  is_origin = rank == 0;
  buffer = memset(malloc(bytes_max), 1, bytes_max);
  void* base = buffer;
  if (argc > 1 && strcmp(argv[1], "create") == 0) {
    MPI_Win_create(base, bytes_max, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  } else {
    MPI_Win_allocate(bytes_max, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  }

  if (is_origin) {
    MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win);
    const int sizes[] = {8, 64 << 10, bytes_max};
    for (int index = 0; index < 3; ++index) {
      measure("put_flush", put_flush, sizes[index]);
      measure("get_flush", get_flush, sizes[index]);
      measure("accumulate_flush", accumulate_flush, sizes[index]);
    }
    measure("fetch_and_op_flush", fetch_and_op_flush, 8);
    measure("burst_flush", burst_flush, 8);
    MPI_Win_unlock(target, win);
    measure("lock_put_unlock", lock_put_unlock, 8);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_fence(0, win);
  measure("put_fence", put_fence, 8);

  MPI_Win_free(&win);
  free(buffer);
  return MPI_Finalize();
}
