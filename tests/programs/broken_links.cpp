// Traffic that is checked byte by byte while its connections break or stall.
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <random>

#include "messages.hpp"

namespace {

using namespace scenario;

// The library's TCP connections, each with its two ports.
std::map<int, std::pair<int, int>> connections() {
  std::map<int, std::pair<int, int>> found;
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    sockaddr_in near{}, far{};
    socklen_t length = sizeof near;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&near), &length) != 0) continue;
    if (near.sin_family != AF_INET && near.sin_family != AF_INET6) continue;
    length = sizeof far;
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&far), &length) != 0) continue;
    found[descriptor] = {near.sin_port, far.sin_port};
  }
  return found;
}

// The connections that the agents made. libfabric makes its own, at unpredictable times.
std::map<int, std::pair<int, int>> dialled_connections() {
  const auto is_libfabrics = [](int port) { return ntohs(port) >= 24000 && ntohs(port) < 28000; };
  auto found = connections();
  std::erase_if(found, [&](const auto& entry) {
    return is_libfabrics(entry.second.first) || is_libfabrics(entry.second.second);
  });
  return found;
}

// Connecting to no address sends a reset, and throws away what the kernel held in both directions.
void reset_connections() {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  for (const auto& [descriptor, ports] : connections()) {
    // libfabric has a thread that may close one of its own meanwhile, after the peer's reset.
    const int held = dup(descriptor);
    if (held < 0 && errno == EBADF) continue;
    CHECK(connect(held, &nowhere, sizeof nowhere) == 0);
    close(held);
    std::printf("reset rank=%d\n", world_rank);
  }
}

int length_of(int sender, int number) {
  std::minstd_rand random(number * world_size + sender + 1);
  random.discard(2);
  return static_cast<int>(random() % (number % 16 == 0 ? 6 * mebibyte : 2000));
}

// Sixteen messages to the next rank and from the previous one. Calls `meanwhile` partway through.
template <typename Action>
void exchange(int round, Action meanwhile) {
  std::vector<std::vector<std::uint8_t>> outgoing;
  std::vector<MPI_Request> requests;
  for (int number = round * 16; number < (round + 1) * 16; ++number) {
    const auto& bytes = outgoing.emplace_back(message(length_of(world_rank, number), number));
    MPI_Isend(bytes.data(), bytes.size(), MPI_BYTE, next_rank(), 0, world,
              &requests.emplace_back());
  }
  for (int number = round * 16; number < (round + 1) * 16; ++number) {
    if (number % 16 == round % 3) meanwhile();
    expect_message(previous_rank(), 0, length_of(previous_rank(), number), number);
  }
  CHECK_OK(MPI_Waitall(16, requests.data(), MPI_STATUSES_IGNORE));
}

void resets() {
  for (int round = 0; round < 24; ++round) {
    exchange(round, [&] {
      if (round % world_size == world_rank || round % 5 == 0) reset_connections();
    });
  }
}

// Until the test makes the file `stop`.
void traffic() {
  for (int round = 0, stop = 0; !stop; ++round) {
    exchange(round, [] {});
    if (world_rank == 0) std::printf("round number=%d\n", round);
    stop = file_exists("stop");
    CHECK_OK(MPI_Bcast(&stop, 1, MPI_INT, 0, world));
  }
}

// The sender fills every buffer on the path, and waits for longer than the timeout for a silent
// link.
void busy_receiver_keeps_its_connection() {
  constexpr int length = 32 * mebibyte;
  auto bytes = world_rank == 0 ? message(length, 1) : std::vector<std::uint8_t>(length);
  MPI_Request request;
  if (world_rank == 0) {
    send_message(1, 1, 0, 0);
    const auto before = dialled_connections();
    CHECK_OK(MPI_Send(bytes.data(), length, MPI_BYTE, 1, 0, world));
    CHECK(before.size() == 1 && dialled_connections() == before);
  } else {
    expect_message(0, 1, 0, 0);
    MPI_Probe(0, 0, world, MPI_STATUS_IGNORE);
    MPI_Irecv(bytes.data(), length, MPI_BYTE, 0, 0, world, &request);
    sleep(12);
    CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS && holds(bytes, 1));
  }
}

// Rank 1 sends once the test has set its fault, and then waits for rank 0 outside MPI.
void sender_leaves_mpi() {
  for (int round = 0; round < 50; ++round) {  // Time for a fabric to take over.
    CHECK_OK(MPI_Barrier(world));
    usleep(5000);
  }
  std::printf("running\n");
  if (world_rank == 0) {
    expect_message(1, 0, 4096, 1);
    signal_file("received");
  } else {
    await_file("go");
    send_message(0, 0, 4096, 1);
    await_file("received");
  }
}

void meet_rank_zero() {
  if (world_rank != 0) return expect_message(0, 0, 1, 0);
  for (int peer = 1; peer < world_size; ++peer) send_message(peer, 0, 1, 0);
}

void hear_from_all() {
  for (int peer = 1; peer < world_size; ++peer) expect_message(peer, 0, 0, 0);
}

// Rank 0 has room for only three more descriptors when all its connections are replaced.
void reset_at_the_descriptor_limit() {
  meet_rank_zero();
  if (world_rank != 0) {
    send_message(0, 0, 0, 0);
    CHECK_OK(MPI_Ssend(nullptr, 0, MPI_BYTE, 0, 0, world));
    return;
  }
  hear_from_all();
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit tight{connections().rbegin()->first + 4U, before.rlim_max};
  CHECK(setrlimit(RLIMIT_NOFILE, &tight) == 0);
  reset_connections();
  sleep(1);
  hear_from_all();
  setrlimit(RLIMIT_NOFILE, &before);
}

// Rank 0 is stopped, while the others reset their connections to it again and again.
void resets_beside_a_stopped_rank() {
  meet_rank_zero();
  if (world_rank == 0) {
    std::raise(SIGSTOP);
    return hear_from_all();
  }
  MPI_Request request;
  MPI_Issend(nullptr, 0, MPI_BYTE, 0, 0, world, &request);
  for (int round = 0; round < 20; ++round) {
    reset_connections();
    for (int tests = 0, done = 0; tests < 10; ++tests, usleep(25'000)) {
      CHECK_OK(MPI_Test(&request, &done, MPI_STATUS_IGNORE));
    }
  }
  std::printf("waiting\n");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(resets), SCENARIO(traffic), SCENARIO(busy_receiver_keeps_its_connection),
       SCENARIO(sender_leaves_mpi), SCENARIO(reset_at_the_descriptor_limit),
       SCENARIO(resets_beside_a_stopped_rank)});
}
