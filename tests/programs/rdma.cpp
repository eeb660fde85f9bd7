// Long messages between nodes, which a fabric moves by RDMA from and to the program's own buffers.
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "messages.hpp"

namespace {

using namespace scenario;
using Buffer = std::vector<std::uint8_t>;

constexpr int length = 1280 << 10;  // It takes several reads.
constexpr std::uint8_t sent_byte = 0x11;
constexpr std::uint8_t senders_mark = 0xee;
constexpr std::uint8_t receivers_mark = 0x55;

// Exchanges short messages until the test makes the file `name`. Links connect meanwhile.
void talk_until(const std::string& name, MPI_Comm comm = world) {
  std::printf("awaiting %s\n", name.c_str());
  while (!anybody_sees(name, comm)) usleep(1000);
}

void pass_round(std::uint8_t* outgoing, std::uint8_t* incoming, int round, MPI_Comm comm = world) {
  const int next = (rank_in(comm) + 1) % size_of(comm);
  const int previous = (rank_in(comm) + size_of(comm) - 1) % size_of(comm);
  fill({outgoing, length}, round * world_size + rank_in(comm));
  CHECK_OK(MPI_Sendrecv(outgoing, length, MPI_BYTE, next, 0, incoming, length, MPI_BYTE, previous,
                        0, comm, MPI_STATUS_IGNORE));
  CHECK(holds({incoming, length}, round * world_size + previous));
}

void reused_buffers() {
  talk_until("go");
  Buffer outgoing(length), incoming(length);
  for (int round = 0; round < numbers.at(0); ++round)
    pass_round(outgoing.data(), incoming.data(), round);
}

void idle_after_sending() {
  talk_until("go");
  Buffer outgoing(length), incoming(length);
  pass_round(outgoing.data(), incoming.data(), 0);
  talk_until("check");
}

void reused_until_stopped() {
  Buffer outgoing(length), incoming(length);
  for (int round = 0; !anybody_sees("stop"); ++round) {
    pass_round(outgoing.data(), incoming.data(), round);
    if (world_rank == 0) std::printf("round number=%d\n", round);
  }
}

// Each round has new pages at the same addresses.
void replaced_pages() {
  constexpr std::size_t size = 2 * length;
  const auto map = [](void* at, int flags) {
    return static_cast<std::uint8_t*>(
        mmap(at, size, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | flags, -1, 0));
  };
  std::uint8_t* const pages = map(nullptr, MAP_PRIVATE);
  const std::function<void()> replacements[] = {
      [&] { map(pages, MAP_PRIVATE | MAP_FIXED); },
      [&] { CHECK(madvise(pages, size, MADV_DONTNEED) == 0); },
      [&] { CHECK(munmap(pages, size) == 0 && map(pages, MAP_PRIVATE | MAP_FIXED) == pages); },
      [&] {
        void* const elsewhere = map(nullptr, MAP_PRIVATE);
        CHECK(mremap(pages, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere) == elsewhere);
        map(pages, MAP_PRIVATE | MAP_FIXED);
      },
      [&] { map(pages, MAP_SHARED | MAP_FIXED); },
      [&] {  // Another process takes the shared pages away.
        if (fork() == 0) _exit(madvise(pages, size, MADV_REMOVE));
        int status = 0;
        CHECK(wait(&status) > 0 && status == 0);
      }};
  talk_until("go");
  for (int round = 0; round < numbers.at(0); ++round) {
    replacements[round % std::size(replacements)]();
    pass_round(pages, pages + length, round);
  }
}

// Puts to the next rank's window, and gets the same bytes back.
void one_sided() {
  Buffer memory(length), outgoing(length), incoming(length);
  MPI_Win window = MPI_WIN_NULL;
  CHECK_OK(MPI_Win_create(memory.data(), length, 1, MPI_INFO_NULL, world, &window));
  talk_until("go");
  CHECK_OK(MPI_Win_fence(0, window));
  for (int round = 0; round < numbers.at(0); ++round) {
    fill(outgoing, round * world_size + world_rank);
    CHECK_OK(MPI_Put(outgoing.data(), length, MPI_BYTE, next_rank(), 0, length, MPI_BYTE, window));
    CHECK_OK(MPI_Win_fence(0, window));
    CHECK_OK(MPI_Get(incoming.data(), length, MPI_BYTE, next_rank(), 0, length, MPI_BYTE, window));
    CHECK_OK(MPI_Win_fence(0, window));
    CHECK(incoming == outgoing);
  }
  CHECK_OK(MPI_Win_free(&window));
}

bool is_all(const Buffer& bytes, std::uint8_t value) {
  return std::ranges::count(bytes, value) == std::ssize(bytes);
}

// Rank 0 sends numbers[1] MiB to rank 1. Once the file `revoke` exists, rank numbers[0] revokes,
// and the other stays outside MPI until `resume` exists. Each rank marks its buffer as soon as its
// call has failed. The sender's mark must never reach the receiver, and the receiver's must stay.
void revoked_midway() {
  const MPI_Comm doomed = duplicate();
  Buffer bytes(numbers.at(1) * mebibyte, world_rank == 0 ? sent_byte : 0);
  talk_until("go");
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 0) MPI_Isend(bytes.data(), bytes.size(), MPI_BYTE, 1, 0, doomed, &request);
  if (world_rank == 1) {
    CHECK_OK(MPI_Probe(0, 0, doomed, MPI_STATUS_IGNORE));
    MPI_Irecv(bytes.data(), bytes.size(), MPI_BYTE, 0, 0, doomed, &request);
    std::printf("receiving\n");
  }
  // The file `hold` delays the reads. If rank 0 answered pings meanwhile, rank 1 would give them up
  // after a second, and have the message copied.
  if (world_rank == 0 && file_exists("hold")) await_file("revoke");
  int code = MPI_SUCCESS;
  bool has_begun = world_rank == 0;
  for (int done = 0; done == 0 && code == MPI_SUCCESS;) {
    if (bytes[0] == sent_byte && !std::exchange(has_begun, true)) std::printf("arriving\n");
    if (file_exists("revoke"))
      world_rank == numbers.at(0) ? CHECK_OK(MPIX_Comm_revoke(doomed)) : await_file("resume");
    code = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  }
  CHECK_EQ(code, MPIX_ERR_REVOKED);
  if (world_rank == 1) CHECK_EQ(std::ranges::count(bytes, senders_mark), 0);
  const std::uint8_t mark = world_rank == 0 ? senders_mark : receivers_mark;
  std::ranges::fill(bytes, mark);
  std::printf("marked rank=%d\n", world_rank);
  talk_until("check");
  CHECK(is_all(bytes, mark));
  pass_round(bytes.data(), bytes.data() + length, 0);
}

// Rank 1 posts its reads, which the file `hold` delays, and leaves MPI. Rank 0 revokes, and lets
// the reads go on. None may fetch a byte. A message on another communicator must still arrive. If
// numbers[0] is 1, that one is on its way too, from the same buffer.
void revoked_beside_another() {
  const MPI_Comm doomed = duplicate();
  const bool shares_buffer = numbers.at(0) != 0;
  Buffer first(length, world_rank == 0 ? sent_byte : 0), second(length);
  talk_until("go");
  MPI_Request requests[2];
  if (world_rank == 0) {
    MPI_Isend(first.data(), length, MPI_BYTE, 1, 0, doomed, &requests[0]);
    if (shares_buffer) MPI_Isend(first.data(), length, MPI_BYTE, 1, 0, world, &requests[1]);
  } else {
    MPI_Irecv(first.data(), length, MPI_BYTE, 0, 0, doomed, &requests[0]);
    MPI_Irecv(second.data(), length, MPI_BYTE, 0, 0, world, &requests[1]);
  }
  CHECK_OK(MPI_Barrier(world));
  if (world_rank == 0) {
    await_file("reading");
    MPIX_Comm_revoke(doomed);
    CHECK_EQ(MPI_Wait(&requests[0], MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    if (!shares_buffer) std::ranges::fill(first, senders_mark);
    unlink("hold");
    signal_file("revoked");
    await_file("failed");
    std::ranges::fill(second, sent_byte);
    if (!shares_buffer) MPI_Isend(second.data(), length, MPI_BYTE, 1, 0, world, &requests[1]);
  } else {
    signal_file("reading");
    await_file("revoked");
    int found = 0;
    CHECK_OK(MPI_Iprobe(0, 1, world, &found, MPI_STATUS_IGNORE));
    CHECK_EQ(MPI_Wait(&requests[0], MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    CHECK(is_all(first, 0));
    signal_file("failed");
  }
  CHECK_OK(MPI_Wait(&requests[1], MPI_STATUS_IGNORE));
  if (world_rank == 1) CHECK(is_all(second, sent_byte));
}

// A revoke withdraws a buffer that another send has been offered from. A third send may then get
// the withdrawn key. Rank 1 takes up the old offer before it can hear of any of that.
void key_reused() {
  const MPI_Comm doomed = duplicate();
  const Buffer first = message(length, 1), second = message(length, 2);
  talk_until("go");
  if (world_rank == 1) {
    await_file("offered");
    Buffer incoming(length);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(incoming.data(), length, MPI_BYTE, 0, 1, world, &request);
    for (int tests = 0, done = 0; tests < 100; ++tests)
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    signal_file("tried");
    CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK(incoming == first);
    return expect_message(0, 2, length, 2);
  }
  MPI_Request requests[3];
  MPI_Isend(first.data(), length, MPI_BYTE, 1, 0, doomed, &requests[0]);
  MPI_Isend(first.data(), length, MPI_BYTE, 1, 1, world, &requests[1]);
  MPIX_Comm_revoke(doomed);
  MPI_Isend(second.data(), length, MPI_BYTE, 1, 2, world, &requests[2]);
  signal_file("offered");
  await_file("tried");
  CHECK_EQ(MPI_Wait(&requests[0], MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_OK(MPI_Waitall(2, &requests[1], MPI_STATUSES_IGNORE));
}

void sender_computes() {
  talk_until("go");
  if (world_rank == 1) {
    expect_message(0, 0, length, 1);
    return signal_file("received");
  }
  const Buffer bytes = message(length, 1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(bytes.data(), length, MPI_BYTE, 1, 0, world, &request);
  await_file("received");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

void finalize_after_send() {
  talk_until("go");
  for (int number = 0; number < 10; ++number)
    world_rank == 0 ? send_message(1, 0, 8, number) : expect_message(0, 0, 8, number);
}

// Every pair talks, and then the last rank dies in the midst of long messages.
void peer_dies() {
  talk_until("go");
  Buffer outgoing(world_size * length), incoming(outgoing.size());
  for (int round = 0;; ++round) {
    if (round == 10 && world_rank == world_size - 1) die_after(300);
    if (MPI_Alltoall(outgoing.data(), length, MPI_BYTE, incoming.data(), length, MPI_BYTE, world) !=
        MPI_SUCCESS)
      break;
  }
  std::ranges::fill(incoming, receivers_mark);
  MPIX_Comm_revoke(world);
  const MPI_Comm survivors = shrunk(world);
  talk_until("check", survivors);
  CHECK(is_all(incoming, receivers_mark));
  pass_round(outgoing.data(), incoming.data(), 0, survivors);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(reused_buffers), SCENARIO(idle_after_sending), SCENARIO(reused_until_stopped),
       SCENARIO(replaced_pages), SCENARIO(one_sided), SCENARIO(revoked_midway),
       SCENARIO(revoked_beside_another), SCENARIO(key_reused), SCENARIO(sender_computes),
       SCENARIO(finalize_after_send), SCENARIO(peer_dies)});
}
