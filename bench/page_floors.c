// What each way of giving a rank its pages back would cost a rollback: page_floors PROCESSES MIB
//
// All processes at once fill their memory from an image in huge pages, sweep over it as 20 fields
// of 4 MiB, and free it. A time is in milliseconds, of the slowest process, in each of three
// rounds. See journal/rollback-speed.md.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { page = 4096, block = 64 << 10, huge = 2 << 20, field_count = 20, field_size = 4 << 20 };
enum { rounds = 3, populate_write = 23, moves = MREMAP_MAYMOVE | MREMAP_FIXED };

static pthread_barrier_t* barrier;
static size_t size;
static char *image, *state, *frame;
static int is_first;

static char* map_aligned(size_t length) {
  const uintptr_t start = (uintptr_t)mmap(NULL, length + huge, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return (char*)((start + huge - 1) & -(uintptr_t)huge);
}

static void copy_blocks(size_t start, size_t end) {
  for (size_t at = start; at < end; at += block)
    memcpy(state + at, image + at, end - at < block ? end - at : block);
}

static void load_in_steps_of(size_t step) {
  for (size_t at = 0; at < size; at += step) {
    madvise(state + at, step, populate_write);
    copy_blocks(at, at + step);
  }
}

static void load_small(void) { load_in_steps_of(block); }

static void load_small_in_batches(void) { load_in_steps_of(huge); }

static void load_kept(void) { copy_blocks(0, size); }

static void load_differences(void) {
  for (size_t at = 0; at < size; at += block) {
    const int has_changed = at / block % 10 < 7;
    if (has_changed || memcmp(state + at, image + at, block) != 0) copy_blocks(at, at + block);
  }
}

static void load_while_freeing(void) {
  for (size_t at = 0; at < size; at += block) {
    madvise(state + at, block, MADV_DONTNEED);
    madvise(state + at, block, populate_write);
    copy_blocks(at, at + block);
  }
}

static void load_huge(void) {
  madvise(state, size, MADV_HUGEPAGE);
  load_in_steps_of(huge);
}

// As src/snapshot/image/shifted_pages.hpp does.
static void load_shifted(void) {
  madvise(state, size, MADV_NOHUGEPAGE);
  state[0] = 0;
  size_t done = 0;
  for (size_t at = page; at + huge <= size; at += huge + (1 + random() % 16) * page) {
    mremap(state + at - page, page, page + huge, moves, frame - page);
    madvise(frame, huge, MADV_HUGEPAGE);
    *(volatile char*)frame = 0;
    madvise(frame, huge, MADV_NOHUGEPAGE);
    mremap(frame - page, page + huge, page + huge, moves, state + at - page);
    copy_blocks(done, at + huge);
    done = at + huge;
  }
  copy_blocks(done, size);
}

static void sweep(void) {
  uint64_t(*fields)[field_size / 8] = (uint64_t(*)[field_size / 8]) state;
  for (int pass = 0; pass < 4; ++pass) {
    for (size_t index = 0; index < field_size / 8; ++index) {
      uint64_t sum = 0;
      for (int field = 1; field < field_count; ++field) sum += fields[field][index];
      fields[0][index] = sum;
    }
  }
}

static void free_state(void) {
  mmap(state, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

static double time_of(void (*action)(void)) {
  struct timespec began, ended;
  pthread_barrier_wait(barrier);
  clock_gettime(CLOCK_MONOTONIC, &began);
  action();
  pthread_barrier_wait(barrier);
  clock_gettime(CLOCK_MONOTONIC, &ended);
  return (double)(ended.tv_sec - began.tv_sec) * 1e3 +
         (double)(ended.tv_nsec - began.tv_nsec) / 1e6;
}

static void measure(const char* name, void (*load)(void), int has_old_pages) {
  void (*const phases[])(void) = {load, sweep, free_state};
  double times[3][rounds];
  for (int round = 0; round < rounds; ++round) {
    if (has_old_pages) load_small();
    for (int phase = 0; phase < 3; ++phase) times[phase][round] = time_of(phases[phase]);
  }
  if (!is_first) return;
  printf("%-28s", name);
  for (int phase = 0; phase < 3; ++phase)
    printf(" | %4.0f %4.0f %4.0f", times[phase][0], times[phase][1], times[phase][2]);
  printf("\n");
}

int main(int argc, char** argv) {
  const int count = argc == 3 ? atoi(argv[1]) : 0;
  size = argc == 3 ? (size_t)atol(argv[2]) / 2 * huge : 0;
  if (count < 1 || size < field_count * field_size)
    return fputs("usage: page_floors PROCESSES MIB, with at least 80 MiB\n", stderr), 2;
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  barrier = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrier_init(barrier, &shared, count);
  is_first = 1;
  for (int index = 1; index < count && is_first; ++index) is_first = fork() != 0;
  image = map_aligned(size), state = map_aligned(size), frame = map_aligned(2 * huge) + huge;
  madvise(image, size, MADV_HUGEPAGE);
  memset(image, 1, size);

  if (is_first) printf("%-28s | %-14s | %-14s | %s\n", "Pages", "Load", "Sweep", "Free");
  measure("Small", load_small, 0);
  measure("Small, 2 MiB at once", load_small_in_batches, 0);
  measure("Small, freed piece by piece", load_while_freeing, 1);
  measure("Kept", load_kept, 1);
  measure("Kept, 70% differ", load_differences, 1);
  measure("Huge", load_huge, 0);
  measure("Huge, shifted", load_shifted, 0);
  while (wait(NULL) > 0) continue;
  return 0;
}
