// random_rewrites SEED rw|w ROUNDS [GATES]: in each round every rank writes at random places of
// `own.RANK`, and all write their parts of random ranges of `shared`. The bytes depend on the time,
// so a rerun writes others. Each rank has a copy of both files in memory, and aborts if they differ
// from it.
//
// Round N waits for the file GATES/N. Every third one rewrites all of `own.RANK`, and does not look
// at it beforehand. At the end each rank prints how often it has waited in a write, as it does
// twice in each that stops for the tracer.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

enum { size_max = 16 << 20, piece_max = 10000, header_count = 6 };

typedef struct {
  char name[32];
  int descriptor;
  long size;
  char bytes[size_max];
} File;

typedef struct {
  long writes, waits;
} Tally;

static File own, shared;
static Tally of_own, of_new_parts, of_others;
static int rank, rank_count, spans_nodes, access_mode;
static unsigned own_dice, common_dice, noise;

static void require(int is_true, const char* what) {
  if (!is_true) fprintf(stderr, "rank %d: wrong %s\n", rank, what), MPI_Abort(MPI_COMM_WORLD, 3);
}

static long draw(unsigned* dice, long bound) { return rand_r(dice) % bound; }

// Many are at the edge of a block.
static long draw_place(unsigned* dice, long bound) {
  const long place = draw(dice, bound);
  return draw(dice, 4) == 0 ? place - place % 4096 : place;
}

static long waits(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

static long read_all(const File* file, char* bytes) {
  const int descriptor = open(file->name, O_RDONLY);
  const long size = descriptor < 0 ? 0 : read(descriptor, bytes, size_max);
  close(descriptor);
  return size;
}

static void check(const File* file) {
  static char found[size_max];
  require(read_all(file, found) == file->size && memcmp(found, file->bytes, file->size) == 0,
          file->name);
}

static void reopen(File* file) {
  if (file->descriptor > 0) close(file->descriptor);
  file->descriptor = open(file->name, access_mode | O_CREAT, 0644);
}

// Changes only the copy.
static void fill(File* file, long offset, long size, unsigned dice) {
  const long zeros = draw(&dice, 8) == 0 ? size / 2 : 0;
  for (long index = 0; index < size; ++index)
    file->bytes[offset + index] = index < size - zeros ? (char)rand_r(&dice) : 0;
  if (offset + size > file->size) file->size = offset + size;
}

static void put(const File* file, long offset, long size, Tally* tally) {
  char* const bytes = (char*)file->bytes + offset;
  const struct iovec halves[] = {{bytes, size / 2}, {bytes + size / 2, size - size / 2}};
  const long way = draw(&own_dice, 3);
  if (way > 0) lseek(file->descriptor, offset, SEEK_SET);
  tally->waits -= waits();
  const long result = way == 0   ? pwrite(file->descriptor, bytes, size, offset)
                      : way == 1 ? write(file->descriptor, bytes, size)
                                 : writev(file->descriptor, halves, 2);
  tally->waits += waits();
  ++tally->writes;
  require(result == size, "result");
}

static void change_own(long offset, long size, Tally* tally) {
  fill(&own, offset, size, ++noise);
  put(&own, offset, size, tally);
}

// As HDF5 does, it appends, leaves gaps, and goes back to a few headers.
static void write_own(void) {
  const long kind = draw(&own_dice, 200);
  const long size = 1 + draw_place(&own_dice, draw(&own_dice, 2) ? 300 : piece_max);
  if (kind == 0) {
    const long end = own.size - own.size / 8 + draw(&own_dice, own.size / 4 + 1);
    if (end < own.size) memset(own.bytes + end, 0, own.size - end);
    require(ftruncate(own.descriptor, own.size = end) == 0, "ftruncate");
  } else if (kind == 1) {
    draw(&own_dice, 2) ? reopen(&own) : (void)fsync(own.descriptor);
  } else if (kind < 80) {
    change_own(own.size + (kind < 20 ? draw(&own_dice, 5000) : 0), size, &of_own);
  } else if (kind < 180) {
    const long header = draw(&own_dice, header_count);
    change_own(header * 7000, 48 + header * 1100, &of_own);
  } else {
    change_own(draw_place(&own_dice, own.size + 1), size, &of_others);
  }
}

// A block that the tracer saves while another rank writes it may be torn, and is then kept. So the
// ranks take turns, highest first, unless they are of one node and write only new bytes.
static void pass_turns(int count, int is_new) {
  while ((spans_nodes || !is_new) && count-- > 0) MPI_Barrier(MPI_COMM_WORLD);
}

// The parts do not overlap, and each belongs to a random rank.
static void write_shared(void) {
  const int is_new = draw(&common_dice, 4) > 0;
  long offset = is_new ? shared.size : shared.size - draw(&common_dice, shared.size / 4 + 1);
  long parts[8][3];
  for (int part = 0; part < 8; ++part) {
    parts[part][0] = offset;
    parts[part][1] = draw_place(&common_dice, piece_max / 2) + draw(&common_dice, 2) * 4095 + 1;
    parts[part][2] = draw(&common_dice, rank_count);
    fill(&shared, offset, parts[part][1], ++noise);
    offset += parts[part][1] + (draw(&common_dice, 8) == 0 ? 100 : 0);
  }
  pass_turns(rank_count - 1 - rank, is_new);
  for (int part = 7; part >= 0; --part) {
    if (parts[part][2] == rank)
      put(&shared, parts[part][0], parts[part][1], is_new ? &of_new_parts : &of_others);
  }
  pass_turns(rank, is_new);
  MPI_Barrier(MPI_COMM_WORLD);
}

// Each rank fills a region of its own, in pieces that ignore the blocks.
static void write_regions(void) {
  const long start = shared.size, piece_size = 1000, region_size = 40 * piece_size;
  fill(&shared, start, rank_count * region_size, ++noise);
  pass_turns(rank_count - 1 - rank, 1);
  for (long done = 0; done < region_size; done += piece_size)
    put(&shared, start + rank * region_size + done, piece_size, &of_new_parts);
  pass_turns(rank, 1);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void await_round(const char* gates, int round) {
  char name[4096] = ".";
  if (gates != NULL) snprintf(name, sizeof name, "%s/%d", gates, round);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("before %d\n", round), fflush(stdout);
  while (rank == 0 && access(name, F_OK) != 0) usleep(2000);
  noise = (unsigned)(long)(MPI_Wtime() * 1e6);
  MPI_Bcast(&noise, 1, MPI_UNSIGNED, 0, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Comm node;
  int node_size = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &node_size);
  spans_nodes = node_size < rank_count;
  common_dice = atoi(argv[1]);
  own_dice = common_dice * 1000 + rank;
  access_mode = strcmp(argv[2], "rw") == 0 ? O_RDWR : O_WRONLY;
  snprintf(own.name, sizeof own.name, "own.%d", rank);
  strcpy(shared.name, "shared");
  reopen(&own), reopen(&shared);
  own.size = read_all(&own, own.bytes);

  for (int round = 0; round < atoi(argv[3]); ++round) {
    await_round(argv[4], round);
    check(&shared);
    MPI_Barrier(MPI_COMM_WORLD);
    if (round % 3 == 0) write_regions();
    for (int step = 0; step < 20; ++step) write_shared();
    for (long offset = 0, size; round % 3 == 2 && offset < own.size; offset += size)
      change_own(offset, size = 1 + draw_place(&own_dice, piece_max), &of_others);
    check(&own);
    for (int step = 0; step < 150; ++step) write_own();
  }
  await_round(argv[4], atoi(argv[3]));
  check(&own), check(&shared);
  printf("done own_writes=%ld own_waits=%ld part_writes=%ld part_waits=%ld\n", of_own.writes,
         of_own.waits, of_new_parts.writes, of_new_parts.waits);
  return MPI_Finalize();
}
