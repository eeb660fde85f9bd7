// A load for fault tests, which checks every byte that it receives and outlives any deaths.
//
// Each step exchanges messages of uneven sizes with changing neighbours, then reduces; each round
// of four ends in an agreement. After an error the survivors revoke, shrink and go on. It ends when
// a file named `stop` appears in the working directory, and aborts at the first wrong answer.
//
// Usage: load [MILLISECONDS_PER_STEP [HELD_RANK]]
// Once a file `hold` exists, rank HELD_RANK waits outside MPI for a file `betray`. It then sends to
// every rank on a communicator that is otherwise idle, and revokes that. If it was fenced in
// between, no other rank may see the messages or the revoke.
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

namespace {

int world_rank = 0;

void require(bool condition, const char* what) {
  if (condition) return;
  std::printf("wrong rank=%d what=%s\n", world_rank, what);
  MPI_Abort(MPI_COMM_WORLD, 99);
}

bool exists(const char* name) { return access(name, F_OK) == 0; }

// The same clock in every process of a machine, so a benchmark can subtract the time of a fault.
long long microseconds() {
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

std::uint64_t mix(std::uint64_t first, std::uint64_t second) {
  const std::uint64_t product = (first * 0x100000001b3 + second + 1) * 0x9e3779b97f4a7c15;
  return product ^ product >> 29;
}

// Mostly small, sometimes tens of kilobytes, and now and then half a megabyte.
std::vector<std::uint64_t> message(int sender, std::uint64_t step) {
  const std::uint64_t seed = mix(sender, step);
  const std::size_t most = seed % 128 == 0 ? 65536 : seed % 8 == 0 ? 4096 : 64;
  std::vector<std::uint64_t> words(mix(seed, 0) % most);
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = mix(seed, index);
  return words;
}

class Team {
 public:
  Team() {
    int size = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    members_.resize(size);
    std::iota(members_.begin(), members_.end(), 0);
    rank_ = world_rank;
  }

  [[nodiscard]] bool stopped() const { return stopped_; }

  // Every member agrees exactly once in a round, however far it got. Otherwise its shrink would be
  // matched with the other members' agreement.
  void play_round(const std::function<void()>& compute) {
    int error = MPI_SUCCESS;
    for (int count = 0; count < steps_per_round && error == MPI_SUCCESS; ++count, ++step_) {
      compute();
      error =
          exchange(static_cast<int>(1 + (count == 0 ? step_ / steps_per_round % 5 : 0)) % size());
      if (error == MPI_SUCCESS) error = reduce();
    }
    if (error != MPI_SUCCESS) give_up_on(error);

    int flags = (error == MPI_SUCCESS ? all_is_well : 0) | (exists("stop") ? 0 : go_on);
    const int agreed = MPIX_Comm_agree(communicator_, &flags);
    stopped_ = (flags & go_on) == 0;
    if (agreed != MPI_SUCCESS || (flags & all_is_well) == 0) {
      if (error == MPI_SUCCESS) give_up_on(agreed == MPI_SUCCESS ? MPIX_ERR_REVOKED : agreed);
      shrink();
      return;
    }
    if (!std::exchange(running_, true)) report("running");
    if (rank_ == 0) report("progress");
  }

  void report(const char* word) const {
    std::printf("%s rank=%d size=%d step=%llu lineage=%llu time=%lld\n", word, world_rank, size(),
                static_cast<unsigned long long>(step_), static_cast<unsigned long long>(lineage_),
                microseconds());
  }

  // A rank may have been killed after its last vote. If nobody heard of that, the job would fail.
  void hear_of_last_deaths() const {
    int flag = 1;
    MPIX_Comm_agree(communicator_, &flag);
  }

 private:
  static constexpr int steps_per_round = 4;
  static constexpr int all_is_well = 1;
  static constexpr int go_on = 2;

  [[nodiscard]] int size() const { return static_cast<int>(members_.size()); }

  void give_up_on(int error) {
    report("error");
    int kind = 0;
    MPI_Error_class(error, &kind);
    require(kind == MPIX_ERR_PROC_FAILED || kind == MPIX_ERR_REVOKED, "error_class");
    MPIX_Comm_revoke(communicator_);
  }

  void shrink() {
    MPI_Comm survivors = MPI_COMM_NULL;
    require(MPIX_Comm_shrink(communicator_, &survivors) == MPI_SUCCESS, "shrink");
    if (communicator_ != MPI_COMM_WORLD) MPI_Comm_free(&communicator_);
    communicator_ = survivors;
    learn_members();
    // Survivors may have been at different steps, so they resume at a number that is new to all.
    step_ = ++generation_ << 32;
    running_ = false;
  }

  int exchange(int stride) {
    const int from = (rank_ + size() - stride) % size();
    const std::vector<std::uint64_t> outgoing = message(world_rank, step_);
    const std::vector<std::uint64_t> expected = message(members_[from], step_);
    std::vector<std::uint64_t> incoming(expected.size());
    MPI_Status status;
    const int error = MPI_Sendrecv(outgoing.data(), static_cast<int>(outgoing.size()), MPI_UINT64_T,
                                   (rank_ + stride) % size(), static_cast<int>(step_ % 1000),
                                   incoming.data(), static_cast<int>(incoming.size()), MPI_UINT64_T,
                                   from, MPI_ANY_TAG, communicator_, &status);
    if (error != MPI_SUCCESS) return error;
    require(status.MPI_TAG == static_cast<int>(step_ % 1000), "order");
    require(incoming == expected, "payload");
    return MPI_SUCCESS;
  }

  int reduce() {
    const std::uint64_t own = mix(step_, world_rank);
    std::uint64_t sum = 0;
    if (const int error = MPI_Allreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, communicator_)) {
      return error;
    }
    for (const int member : members_) sum -= mix(step_, member);
    require(sum == 0, "sum");
    return MPI_SUCCESS;
  }

  void learn_members() {
    MPI_Group group = MPI_GROUP_NULL;
    MPI_Group world = MPI_GROUP_NULL;
    MPI_Comm_group(communicator_, &group);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    int count = 0;
    MPI_Group_size(group, &count);
    MPI_Group_rank(group, &rank_);
    std::vector<int> ranks(count);
    std::iota(ranks.begin(), ranks.end(), 0);
    members_.resize(count);
    MPI_Group_translate_ranks(group, count, ranks.data(), world, members_.data());
    MPI_Group_free(&group);
    MPI_Group_free(&world);
    require(std::ranges::is_sorted(members_), "rank_order");
    lineage_ = std::accumulate(members_.begin(), members_.end(), lineage_, mix);
  }

  MPI_Comm communicator_ = MPI_COMM_WORLD;
  std::vector<int> members_;  // World ranks.
  int rank_ = 0;
  std::uint64_t generation_ = 0;
  std::uint64_t lineage_ = 0;  // A digest of every membership so far, the same for all survivors.
  std::uint64_t step_ = 0;
  bool running_ = false;  // A round has succeeded since the last shrink.
  bool stopped_ = false;
};

void send_after_hold(MPI_Comm idle) {
  std::printf("holding\n");
  while (!exists("betray")) usleep(1000);
  std::printf("betraying\n");
  int size = 0;
  MPI_Comm_size(idle, &size);
  for (int rank = 0; rank < size; ++rank) {
    if (rank != world_rank) MPI_Send(&world_rank, 1, MPI_INT, rank, 0, idle);
  }
  MPIX_Comm_revoke(idle);
}

void require_untouched(MPI_Comm idle, int held_rank) {
  int revoked = 0;
  MPIX_Comm_is_revoked(idle, &revoked);
  require(revoked == 0, "revoke_from_the_fenced");
  int ignored = 0;
  require(MPI_Recv(&ignored, 1, MPI_INT, held_rank, 0, idle, MPI_STATUS_IGNORE) != MPI_SUCCESS,
          "message_from_the_fenced");
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  const int rest = count > 1 ? std::atoi(arguments[1]) : 5;
  const int held_rank = count > 2 ? std::atoi(arguments[2]) : -1;
  MPI_Comm idle = MPI_COMM_NULL;
  if (held_rank >= 0) require(MPI_Comm_dup(MPI_COMM_WORLD, &idle) == MPI_SUCCESS, "dup");

  Team team;
  bool may_hold = world_rank == held_rank;
  while (!team.stopped()) {
    team.play_round([&] {
      usleep(rest * 1000);
      if (may_hold && exists("hold") && std::exchange(may_hold, false)) send_after_hold(idle);
    });
  }
  if (held_rank >= 0) require_untouched(idle, held_rank);
  team.report("done");
  team.hear_of_last_deaths();
  MPI_Finalize();
}
