// The MPI program that `tocsin doctor --fabric` runs. Rank 0 prints a line `ok: TEXT` or
// `warning: TEXT` for each finding. A rank that finds a problem says what it is, and fails the job.
#include <fmt/format.h>
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <filesystem>
#include <random>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "fabric_check/ring.hpp"
#include "transport/fabric/unmap_monitor.hpp"

namespace tocsin::fabric_check {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int message_size = 1 << 20;

int own_rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

void report(std::string_view line) {
  if (own_rank() == 0) fmt::print("{}\n", line);
}

Bytes noise(int seed) {
  Bytes bytes(message_size);
  std::ranges::generate(bytes, [generator = std::minstd_rand(seed + 1)]() mutable {
    return static_cast<std::byte>(generator());
  });
  return bytes;
}

// The slowest rank's mean time for an operation, as MPI_DOUBLE_INT lays it out.
struct Slowest {
  double seconds;
  int rank;
};

// Every rank repeats `operation` for a second. The first call, which connects, is not timed.
Slowest time_everywhere(Ring& ring, const std::function<void()>& operation) {
  operation();
  ring.barrier();
  const Instant began = Clock::now();
  int count = 0;
  for (; count == 0 || Clock::now() - began < 1s; ++count) operation();
  Slowest slowest{Seconds(Clock::now() - began).count() / count, own_rank()};
  ring.barrier();
  MPI_Allreduce(MPI_IN_PLACE, &slowest, 1, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD);
  return slowest;
}

void check_reads(Ring& ring, Bytes& source, Bytes& destination) {
  ring.expose(source);
  const Slowest read = time_everywhere(ring, [&] {
    if (!ring.read(destination, 10s))
      throw Error(fmt::format("it cannot read the memory of rank {}", ring.next_rank()));
  });
  if (destination != noise(ring.next_rank()))
    throw Error(fmt::format("it read wrong data from rank {}", ring.next_rank()));
  report(
      fmt::format("ok: RDMA reads give the right data, at {:.0f} MB/s or more for each rank, with "
                  "all at once (rank {} is the slowest)",
                  message_size / read.seconds / 1e6, read.rank));

  ring.withdraw();
  std::ranges::fill(source, std::byte{});
  ring.barrier();
  if (ring.read(destination, 2s) || destination != noise(ring.next_rank())) {
    throw Error(
        fmt::format("it can still read a buffer that rank {} has withdrawn, so use --transport tcp",
                    ring.next_rank()));
  }
  ring.barrier();
  report("ok: a buffer cannot be read once its key has been withdrawn");

  int keeps_regions = transport::UnmapMonitor::start() ? 1 : 0;
  MPI_Allreduce(MPI_IN_PLACE, &keeps_regions, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  if (keeps_regions == 0)
    report(
        "warning: a buffer is registered anew for each message, since a host refuses userfaultfd "
        "or is older than Linux 5.11");
}

void check_transfers() {
  Bytes source;  // These outlive the endpoints, which may still have a read posted.
  Bytes destination(message_size);
  Ring ring;
  MPI_Init(nullptr, nullptr);
  ring.connect();
  const Slowest round_trip = time_everywhere(ring, [&] {
    if (!ring.ping())
      throw Error(fmt::format("{} does not reach rank {}", ring.description(), ring.next_rank()));
  });
  report(fmt::format(
      "ok: {} reaches the next node from every rank, in {:.1f} us or less (rank {} is the slowest)",
      ring.description(), round_trip.seconds / 2 * 1e6, round_trip.rank));
  if (!ring.has_rdma())
    return report("warning: long messages are copied, since this provider cannot withdraw a key");
  source = noise(own_rank());
  check_reads(ring, source, destination);
}

// Broadcasts long messages until rank 0 finds that `is_done`.
void talk_until(const std::function<bool()>& is_done) {
  for (int round = 0, stops = 0; stops == 0; ++round) {
    const Bytes expected = noise(round);
    Bytes message = own_rank() == 0 ? expected : Bytes(message_size);
    MPI_Bcast(message.data(), message_size, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (message != expected) throw Error("it received wrong data");
    stops = own_rank() == 0 && is_done() ? 1 : 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
}

// Rank 0 kills itself. If no checkpoint had been taken, the job starts over, and waits longer.
void check_rollback() {
  const pid_t first_pid = tocsin::unwatched_pid();
  const char* const attempt = std::getenv("TOCSIN_ATTEMPT");
  MPI_Init(nullptr, nullptr);
  const double kill_time = MPI_Wtime() + (4 << std::atoi(attempt != nullptr ? attempt : "0"));
  talk_until([&] {
    const bool is_due = MPI_Wtime() > kill_time;
    if (tocsin::unwatched_pid() != first_pid) return true;
    if (is_due) std::ignore = std::raise(SIGKILL);
    return false;
  });
  // mpiexec reports a pair of ranks that has had to use TCP for 5 s.
  talk_until([end = MPI_Wtime() + 7] { return MPI_Wtime() > end; });
  report("ok: a protected job goes on over the fabric after checkpoints and a rollback");
}

}  // namespace
}  // namespace tocsin::fabric_check

int main(int count, char** arguments) try {
  using namespace tocsin::fabric_check;
  count == 2 && std::string_view(arguments[1]) == "rollback" ? check_rollback() : check_transfers();
  return MPI_Finalize();
} catch (const std::exception& error) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), HOST_NAME_MAX);
  const char* const rank = std::getenv("TOCSIN_RANK");
  std::ignore = std::fprintf(stderr, "rank %s on %s: %s\n", rank != nullptr ? rank : "0",
                             host.data(), error.what());
  return EXIT_FAILURE;
}
