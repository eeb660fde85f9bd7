// The least that the hardware needs to move a job's state, for pool.py: floors MIB_PER_RANK
//
// All ranks at once copy their state, and then send it to themselves over TCP, both between huge
// pages that they have touched. A time is in seconds, of the slowest rank, and the median of five.
#include <arpa/inet.h>
#include <emmintrin.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { rounds = 5, huge_page_size = 2 << 20, frame_size = 256 << 10 };

static size_t size;
static char *state, *target;
static int sender, receiver;

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

static char* touched_memory(void) {
  char* memory = aligned_alloc(huge_page_size, size);
  require(memory != NULL, "aligned_alloc");
  madvise(memory, size, MADV_HUGEPAGE);
  return memset(memory, 1, size);
}

static void connect_to_self(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  struct sockaddr* generic = (struct sockaddr*)&address;
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sender = socket(AF_INET, SOCK_STREAM, 0);
  require(!bind(listener, generic, length) && !listen(listener, 1) &&
              !getsockname(listener, generic, &length) && !connect(sender, generic, length),
          "connect");
  receiver = accept(listener, NULL, NULL);
}

static void copy_state(void) {
  for (size_t at = 0; at < size; at += sizeof(__m128i))
    _mm_stream_si128((__m128i*)(target + at), _mm_load_si128((const __m128i*)(state + at)));
  _mm_sfence();
}

static void* write_frames(void* unused) {
  for (size_t at = 0; at < size; at += frame_size)
    require(write(sender, state + at, frame_size) == frame_size, "write");
  return unused;
}

static void send_state(void) {
  pthread_t writer;
  require(!pthread_create(&writer, NULL, write_frames, NULL), "pthread_create");
  for (size_t at = 0; at < size; at += frame_size)
    require(recv(receiver, target + at, frame_size, MSG_WAITALL) == frame_size, "recv");
  pthread_join(writer, NULL);
}

static int compare(const void* left, const void* right) {
  const double difference = *(const double*)left - *(const double*)right;
  return (difference > 0) - (difference < 0);
}

static double median_time(void (*action)(void)) {
  double times[rounds];
  for (int round = 0; round < rounds; ++round) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    action();
    times[round] = MPI_Wtime() - began;
  }
  MPI_Allreduce(MPI_IN_PLACE, times, rounds, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  qsort(times, rounds, sizeof *times, compare);
  return times[rounds / 2];
}

int main(int argc, char** argv) {
  int rank = 0, threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  require(argc == 2 && atol(argv[1]) > 0 && atol(argv[1]) % 2 == 0, "an even MIB_PER_RANK");
  size = (size_t)atol(argv[1]) << 20;
  state = touched_memory();
  target = touched_memory();
  connect_to_self();
  const double copy = median_time(copy_state), sending = median_time(send_state);
  if (rank == 0) printf("%f %f\n", copy, sending);
  return MPI_Finalize();
}
