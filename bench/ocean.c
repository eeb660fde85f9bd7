// A stand-in for an ocean model that knows nothing of faults.
//
//   ocean STEPS MIB_PER_RANK [--no-files] [--numbers] [--outputs COUNT] [--until FILE]
//
// Each step swaps halos of uneven sizes with four neighbours, mixes them into the fields, and ends
// in an allreduce. The fields are random bits. 70% of them are rewritten every few steps, and the
// rest are only read, as a grid is. A wrong bit anywhere changes the final checksum.
//
//   out/log            rank 0 appends a line in every step
//   out/history        all ranks add a record with MPI-IO
//   out/restart.RANK   each rank writes a new one, and renames it over the last
//
// For machines that share no file system, --no-files writes only the log, to standard output.
// With --numbers the fields are smooth doubles with noisy low bits. Those pack to 0.55, as the
// memory of a real model does.
//
// --outputs stands for a job that has run for a long time. In its first step each rank writes COUNT
// files out/NUMBER/RANK, and then one more in every 20th step. Rank 0 prints how long the ranks
// took for each: half of them, 90% and the last.
//
// With --until, the run ends once FILE holds the number of a step that has been done. Each step
// then begins with a rest, so that the cores show what the runtime does.
#include <errno.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
  sides = 4,
  halo_words_max = 16384,
  steps_per_sweep = 4,
  steps_per_history = 100,
  steps_per_restart = 1000,
  history_share = 1024,  // A record holds one word in so many of the fields.
  restart_share = 64,
  steps_per_output = 20,
  output_words = 512,
  rest_microseconds = 50000,
};

static int rank, size;

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "ocean: rank %d could not %s\n", rank, what);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

// One to one in each argument, so that a difference never dies out.
static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = (a + 1) * 0x9e3779b97f4a7c15u + b * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 31) * 0x94d049bb133111ebu;
  return x ^ x >> 29;
}

static uint64_t digest(const uint64_t* words, size_t count) {
  uint64_t sum = 0;
  for (size_t index = 0; index < count; ++index) sum += mix(words[index], index);
  return sum;
}

// The ranks form a torus, as nearly square as their number allows.
static int neighbour(int side) {
  int width = 1;
  for (int each = 1; each * each <= size; ++each) {
    if (size % each == 0) width = each;
  }
  const int height = size / width, x = rank % width, y = rank / width;
  if (side < 2) return y * width + (x + (side == 1 ? 1 : width - 1)) % width;
  return (y + (side == 3 ? 1 : height - 1)) % height * width + x;
}

// Halos are from 1 to 128 KiB. Returns a digest of those that have arrived.
static uint64_t swap_halos(const uint64_t* edge) {
  static uint64_t halos[sides][halo_words_max];
  MPI_Request requests[2 * sides];
  MPI_Status statuses[2 * sides];
  for (int side = 0; side < sides; ++side) {
    const int count = halo_words_max >> mix(rank, side) % 8;
    MPI_Irecv(halos[side], halo_words_max, MPI_UINT64_T, neighbour(side), side ^ 1, MPI_COMM_WORLD,
              &requests[side]);
    MPI_Isend(edge, count, MPI_UINT64_T, neighbour(side), side, MPI_COMM_WORLD,
              &requests[sides + side]);
  }
  MPI_Waitall(2 * sides, requests, statuses);
  uint64_t sum = 0;
  for (int side = 0, count = 0; side < sides; ++side) {
    MPI_Get_count(&statuses[side], MPI_UINT64_T, &count);
    sum = mix(sum, digest(halos[side], count));
  }
  return sum;
}

static void write_history(long record, const uint64_t* words, int count) {
  MPI_File file;
  const MPI_Offset offset = (record * size + rank) * count * (MPI_Offset)sizeof *words;
  require(!MPI_File_open(MPI_COMM_WORLD, "out/history", MPI_MODE_WRONLY | MPI_MODE_CREATE,
                         MPI_INFO_NULL, &file) &&
              !MPI_File_write_at_all(file, offset, words, count, MPI_UINT64_T, MPI_STATUS_IGNORE) &&
              !MPI_File_close(&file),
          "write the history");
}

static void write_restart(const uint64_t* words, size_t count) {
  char name[64], draft[64];
  snprintf(name, sizeof name, "out/restart.%d", rank);
  snprintf(draft, sizeof draft, "out/restart.%d.new", rank);
  FILE* file = fopen(draft, "wb");
  require(file && fwrite(words, sizeof *words, count, file) == count && !fclose(file) &&
              !rename(draft, name),
          "write its restart file");
}

static void write_output(long number, const uint64_t* words) {
  char name[64];
  const int length = snprintf(name, sizeof name, "out/%ld", number);
  require(!mkdir(name, 0777) || errno == EEXIST, "make an output's folder");
  snprintf(name + length, sizeof name - length, "/%d", rank);
  FILE* file = fopen(name, "wbx");
  require(file && fwrite(words, sizeof *words, output_words, file) == output_words && !fclose(file),
          "write an output");
}

static int compare(const void* left, const void* right) {
  const double difference = *(const double*)left - *(const double*)right;
  return (difference > 0) - (difference < 0);
}

static void time_outputs(long first, long count, const uint64_t* words) {
  const double began = MPI_Wtime();
  for (long number = first; number < first + count; ++number) write_output(number, words + number);
  const double took = MPI_Wtime() - began;
  double* all = rank == 0 ? malloc(size * sizeof *all) : NULL;
  MPI_Gather(&took, 1, MPI_DOUBLE, all, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  if (rank != 0) return;
  qsort(all, size, sizeof *all, compare);
  printf("output %ld %f %f %f\n", first, all[size / 2], all[size * 9 / 10], all[size - 1]);
  free(all);
}

static int is_last_step(long step, const char* path) {
  long last = step + 1;
  FILE* file = rank == 0 ? fopen(path, "r") : NULL;
  if (file) require(fscanf(file, "%ld", &last) == 1 && !fclose(file), "read the last step");
  MPI_Bcast(&last, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  return step >= last;
}

struct Options {
  long steps, mib, outputs;
  int has_files, has_numbers;
  const char* until;
};

static struct Options read_options(int count, char** words) {
  require(count >= 3 && atol(words[1]) > 0 && atol(words[2]) > 0, "read STEPS and MIB_PER_RANK");
  struct Options options = {.steps = atol(words[1]), .mib = atol(words[2]), .has_files = 1};
  for (char** word = words + 3; *word != NULL; ++word) {
    if (!strcmp(*word, "--no-files")) {
      options.has_files = 0;
    } else if (!strcmp(*word, "--numbers")) {
      options.has_numbers = 1;
    } else if (!strcmp(*word, "--outputs") && word[1] != NULL) {
      options.outputs = atol(*++word);
    } else {
      require(!strcmp(*word, "--until") && word[1] != NULL, "read its flags");
      options.until = *++word;
    }
  }
  return options;
}

// The bits of a double that rises slowly from 16.
static uint64_t smooth(size_t index) { return 0x4030000000000000u + (index / 8 % 65536 << 32); }

static uint64_t blend(uint64_t word, uint64_t random, uint64_t noise) {
  return (word & ~noise) | (random & noise);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const struct Options options = read_options(argc, argv);
  const int has_files = options.has_files;
  const uint64_t noise = options.has_numbers ? (1 << 30) - 1 : UINT64_MAX;
  long steps = options.steps;
  const size_t words = (size_t)options.mib << 17;
  const size_t slice_words = words * 7 / 10 / steps_per_sweep;
  uint64_t* fields = malloc(words * sizeof *fields);
  FILE* log = rank == 0 && has_files ? fopen("out/log", "a") : stdout;
  require(fields && log, "get its memory and its log");
  for (size_t index = 0; index < words; ++index)
    fields[index] = blend(smooth(index), mix(rank, index), noise);
  const uint64_t* grid = fields + words - slice_words;

  uint64_t total = 0;
  for (long step = 1; step <= steps; ++step) {
    if (options.until) {
      if (step > 1) usleep(rest_microseconds);
      if (is_last_step(step, options.until)) steps = step;
    }
    uint64_t* slice = fields + step % steps_per_sweep * slice_words;
    uint64_t carry = mix(total, swap_halos(slice));
    for (size_t index = 0; index < slice_words; ++index) {
      carry = mix(carry, slice[index] + grid[index]);
      slice[index] = blend(slice[index], carry, noise);
    }
    MPI_Allreduce(&carry, &total, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);

    if (has_files && step % steps_per_history == 0)
      write_history(step / steps_per_history - 1, slice, (int)(words / history_share));
    if (has_files && (step % steps_per_restart == 0 || step == steps))
      write_restart(slice, words / restart_share);
    if (rank == 0) {
      require(fprintf(log, "%ld %016lx\n", step, total) > 0 && !fflush(log), "write the log");
      printf("step %ld\n", step);
      fflush(stdout);
    }
    if (options.outputs > 0 && step == 1) time_outputs(0, options.outputs, slice);
    if (options.outputs > 0 && step % steps_per_output == 0)
      time_outputs(options.outputs + step / steps_per_output, 1, slice);
  }

  const uint64_t own = digest(fields, words);
  MPI_Reduce(&own, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0)
    require(fprintf(log, "checksum %016lx\n", total) > 0 && !fclose(log), "end the log");
  free(fields);
  return MPI_Finalize();
}
