// A stand-in for an ocean model, for measuring a runtime at sizes where ranks outnumber cores.
// Each step sleeps, computes if asked to, changes some state, swaps uneven halos with four
// neighbours and ends in an allreduce. Every halo, sum, word of state and record is a known
// function of rank and step, and is checked.
//
//   ocean [-s STEPS] [-t STEP_MS] [-w WORK_MS] [-m MIB] [-c CHANGING_SHARE] [-h HALO_BYTES]
//         [-o none|append|rename|overwrite|mpiio|history|gather|log] [-e STEPS_PER_RECORD] [-b
//         RECORD_BYTES] [-q STOP_FILE]
//
// Rank 0 prints a line for each step. The run ends after STEPS, or once STOP_FILE exists.
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { page_words = 512, sides = 4 };

static int rank, size;
static long step;

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "WRONG: %s, on rank %d at step %ld\n", what, rank, step);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = (a + 1) * 0x9e3779b97f4a7c15u + b * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 31) * 0x94d049bb133111ebu;
  return x ^ x >> 29;
}

// A fixed amount of work, of roughly this length. It reads no clock, which a runtime might slow.
static void compute(long milliseconds) {
  uint64_t x = 0;
  for (long i = 0; i < milliseconds * 300000; ++i) x = mix(x, i);
  require(x != 1, "the work");
}

// The ranks form a torus, as nearly square as their number allows.
static int neighbour(int side) {
  int width = 1;
  for (int w = 1; w * w <= size; ++w)
    if (size % w == 0) width = w;
  const int height = size / width, x = rank % width, y = rank / width;
  if (side < 2) return y * width + (x + (side ? 1 : width - 1)) % width;
  return (y + (side == 3 ? 1 : height - 1)) % height * width + x;
}

// From a quarter of the mean to seven quarters.
static int halo_words(int from, int side, long mean_bytes) {
  return 1 + mean_bytes / 8 * (25 + mix(from, side) % 151) / 100;
}

static void swap_halos(const int* peers, uint64_t* buffers, long mean_bytes) {
  const long room = mean_bytes / 4 + 1;
  MPI_Request requests[2 * sides];
  for (int side = 0; side < sides; ++side) {
    uint64_t* out = buffers + side * room;
    const int count = halo_words(rank, side, mean_bytes);
    for (int i = 0; i < count; ++i) out[i] = mix(rank, step) + i;
    MPI_Irecv(buffers + (sides + side) * room, room, MPI_UINT64_T, peers[side], side ^ 1,
              MPI_COMM_WORLD, &requests[side]);
    MPI_Isend(out, count, MPI_UINT64_T, peers[side], side, MPI_COMM_WORLD, &requests[sides + side]);
  }
  MPI_Waitall(2 * sides, requests, MPI_STATUSES_IGNORE);
  for (int side = 0; side < sides; ++side) {
    const uint64_t* in = buffers + (sides + side) * room;
    const int count = halo_words(peers[side], side ^ 1, mean_bytes);
    for (int i = 0; i < count; ++i) require(in[i] == mix(peers[side], step) + i, "a halo");
  }
}

// A record is "RANK NUMBER", padded with spaces to end in a newline.
static void write_record(const char* mode, long number, char* text, long bytes) {
  static int descriptor = -1;
  char name[64], draft[80];
  memset(text, ' ', bytes);
  text[sprintf(text, "%d %ld", rank, number)] = ' ';
  text[bytes - 1] = '\n';
  if (!strcmp(mode, "append")) {
    sprintf(name, "out/%d", rank);
    if (descriptor < 0) descriptor = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    require(write(descriptor, text, bytes) == bytes, "an append");
  } else if (!strcmp(mode, "rename")) {
    sprintf(name, "out/%d.%ld", rank, number);
    sprintf(draft, "%s.tmp", name);
    const int file = open(draft, O_WRONLY | O_CREAT | O_EXCL, 0644);
    require(write(file, text, bytes) == bytes && !close(file) && !rename(draft, name),
            "a new file");
  } else if (!strcmp(mode, "overwrite")) {
    sprintf(name, "out/%d", rank);
    const int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    require(write(file, text, bytes) == bytes && !close(file), "a restart file");
  } else if (!strcmp(mode, "mpiio")) {
    MPI_File file;
    require(!MPI_File_open(MPI_COMM_WORLD, "out/all", MPI_MODE_WRONLY | MPI_MODE_CREATE,
                           MPI_INFO_NULL, &file) &&
                !MPI_File_write_at_all(file, (number * size + rank) * bytes, text, bytes, MPI_CHAR,
                                       MPI_STATUS_IGNORE) &&
                !MPI_File_close(&file),
            "MPI-IO");
  } else if (!strcmp(mode, "history")) {  // The same, but the file stays open.
    static MPI_File file = MPI_FILE_NULL;
    if (file == MPI_FILE_NULL)
      MPI_File_open(MPI_COMM_WORLD, "out/all", MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL,
                    &file);
    require(!MPI_File_write_at(file, (number * size + rank) * bytes, text, bytes, MPI_CHAR,
                               MPI_STATUS_IGNORE),
            "MPI-IO");
  } else if (!strcmp(mode, "gather")) {  // Every rank sends its part to rank 0.
    if (rank > 0) return (void)MPI_Send(text, bytes, MPI_CHAR, 0, sides, MPI_COMM_WORLD);
    if (descriptor < 0) descriptor = open("out/all", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (int from = 0; from < size; ++from) {
      if (from > 0) MPI_Recv(text, bytes, MPI_CHAR, from, sides, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      require(write(descriptor, text, bytes) == bytes, "an append");
    }
  } else if (!strcmp(mode, "log")) {
    printf("log %d %ld\n", rank, number);
    fflush(stdout);
  }
}

int main(int argc, char** argv) {
  long steps = 1000000, step_ms = 50, work_ms = 0, halo_bytes = 4096, every = 10,
       record_bytes = 4096;
  double mib = 1, changing = 0.5;
  const char *mode = "none", *stop_file = "";
  for (int flag; (flag = getopt(argc, argv, "s:t:w:m:c:h:o:e:b:q:")) != -1;) {
    switch (flag) {
      case 's':
        steps = atol(optarg);
        break;
      case 't':
        step_ms = atol(optarg);
        break;
      case 'w':
        work_ms = atol(optarg);
        break;
      case 'm':
        mib = atof(optarg);
        break;
      case 'c':
        changing = atof(optarg);
        break;
      case 'h':
        halo_bytes = atol(optarg);
        break;
      case 'o':
        mode = optarg;
        break;
      case 'e':
        every = atol(optarg);
        break;
      case 'b':
        record_bytes = atol(optarg);
        break;
      case 'q':
        stop_file = optarg;
        break;
      default:
        return 2;
    }
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const size_t words = (size_t)(mib * 256) * page_words, changing_words = words * changing;
  uint64_t* state = malloc(words * 8 + 1);
  uint64_t* halos = malloc(2 * sides * (halo_bytes / 4 + 1) * 8);
  char* text = malloc(record_bytes);
  require(state && halos && text, "no memory");
  for (size_t i = 0; i < words; ++i) state[i] = mix(rank, i);
  int peers[sides];
  for (int side = 0; side < sides; ++side) peers[side] = neighbour(side);

  long records = 0;
  for (int is_last = 0; !is_last; ++step) {
    const double began = MPI_Wtime();
    nanosleep(&(struct timespec){step_ms / 1000, step_ms % 1000 * 1000000}, NULL);
    if (work_ms) compute(work_ms);
    for (size_t i = 0; i < changing_words; i += page_words) ++state[i];
    swap_halos(peers, halos, halo_bytes);
    uint64_t sums[2] = {(rank + 1) * (step + 1), rank == 0 && !access(stop_file, F_OK)};
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    require(sums[0] == (uint64_t)size * (size + 1) / 2 * (step + 1), "a sum");
    is_last = sums[1] || step + 1 == steps;
    const double stepped = MPI_Wtime();
    const int has_record = strcmp(mode, "none") && (step + 1) % every == 0;
    if (has_record) {
      write_record(mode, records++, text, record_bytes);
      MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) {
      printf("step %ld %.6f %.6f\n", step, stepped - began, has_record ? MPI_Wtime() - stepped : 0);
      fflush(stdout);
    }
  }
  for (size_t i = 0; i < words; ++i)
    require(state[i] == mix(rank, i) + (i < changing_words && i % page_words == 0 ? step : 0),
            "the state");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("done %ld %ld\n", step, records), fflush(stdout);
  return MPI_Finalize();
}
