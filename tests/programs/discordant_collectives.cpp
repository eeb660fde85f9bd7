// A seeded search: collectives in which one rank gives another count, another root or an invalid
// argument, each followed by correct ones. A call may then fail or hang, but one that succeeds must
// have the right data. Each rank also picks its own layout, which is correct and must always work.
// The numbers on the command line are the seed and the count of trials.
#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "messages.hpp"

namespace {

using namespace scenario;

enum class Kind : std::uint8_t {
  bcast,
  scatter,
  gather,
  reduce,
  allgather,
  alltoall,
  allreduce,
  reduce_scatter,
  scan,
  count
};
enum class Form : std::uint8_t { blocking, nonblocking };

// One call, as all ranks know it. `counts` and `roots` are what each rank gives, by world rank.
struct Call {
  unsigned serial;
  Kind kind;
  Form form;
  bool varies;       // The form with an array of counts.
  bool has_user_op;  // Otherwise a reduction needs one datatype at all ranks.
  unsigned gapped;   // A bit for each rank whose items have gaps.
  std::vector<int> counts;
  std::vector<int> roots;
};

int stride = 1;  // Of this rank's items, in the present call.
MPI_Datatype gapped_type = MPI_DATATYPE_NULL;
MPI_Op user_sum = MPI_OP_NULL;

void add(void* left, void* right, int* count, MPI_Datatype* /*type*/) {
  for (std::ptrdiff_t at = 0; at < *count; ++at)
    static_cast<unsigned*>(right)[at * stride] += static_cast<unsigned*>(left)[at * stride];
}

// This rank's part in a call. Ranks are world ranks, and `peers_` are those that it exchanges with.
class Part {
 public:
  Part(const Call& call, MPI_Comm comm, std::vector<int> peers)
      : call_(call), comm_(comm), peers_(std::move(peers)) {
    const bool reduces = call.kind == Kind::reduce || call.kind >= Kind::allreduce;
    stride = (call.gapped >> world_rank & 1U) != 0 && (call.has_user_op || !reduces) ? 2 : 1;
    in_.resize(peers_.size() * pitch_ * stride + 1);
    out_ = in_;
  }

  // Returns whether the call succeeded.
  bool make_and_check() {
    switch (call_.kind) {
      case Kind::bcast:
        return bcast();
      case Kind::scatter:
        return scatter();
      case Kind::gather:
        return gather();
      case Kind::allgather:
        return allgather();
      case Kind::alltoall:
        return alltoall();
      case Kind::reduce_scatter:
        return reduce_scatter();
      default:
        return reduce();
    }
  }

 private:
  static constexpr int all = -1;  // As a block's receiver.

  [[nodiscard]] unsigned item(int sender, int receiver, int index) const {
    return ((call_.serial * 61 + sender) * 67 + receiver) * 2654435761U + index * 40503U;
  }
  // The count that rank `judge` gives for the block from `sender` to `receiver`.
  [[nodiscard]] int count(int judge, int sender, int receiver) const {
    const int given = call_.counts[judge];
    return call_.varies && given > 0 ? given + (sender + receiver + 1) % 3 : given;
  }
  [[nodiscard]] int own_count(int sender, int receiver) const {
    return count(world_rank, sender, receiver);
  }
  [[nodiscard]] static MPI_Datatype type() { return stride == 1 ? MPI_UNSIGNED : gapped_type; }
  [[nodiscard]] MPI_Op op() const { return call_.has_user_op ? user_sum : MPI_SUM; }
  [[nodiscard]] bool is_peer(int rank) const { return std::ranges::count(peers_, rank) > 0; }
  [[nodiscard]] int root_argument() const {
    if (root_ >= world_size) return root_;
    if (is_peer(root_)) return static_cast<int>(std::ranges::find(peers_, root_) - peers_.begin());
    return root_ == world_rank ? MPI_ROOT : MPI_PROC_NULL;
  }
  [[nodiscard]] std::vector<int> by_peer(const std::function<int(int)>& value) const {
    std::vector<int> values(peers_.size());
    std::ranges::transform(peers_, values.begin(), value);
    return values;
  }
  [[nodiscard]] int place_of(int peer) const {
    return static_cast<int>(std::ranges::find(peers_, peer) - peers_.begin()) * pitch_;
  }

  void fill(std::vector<unsigned>& items, int place, int receiver) const {
    for (int index = 0; index < own_count(world_rank, receiver); ++index)
      items[static_cast<std::size_t>(place + index) * stride] = item(world_rank, receiver, index);
  }
  [[nodiscard]] unsigned got(int index) const {
    return out_[static_cast<std::size_t>(index) * stride];
  }
  // A rank that expects nothing need not hear from the sender.
  void expect_block(int place, int sender, int receiver) const {
    if (own_count(sender, receiver) == 0) return;
    const int sent = count(sender, sender, receiver);
    CHECK(call_.roots[sender] == root_ || !is_rooted());
    CHECK(sent >= 0 && sent <= own_count(sender, receiver));
    for (int index = 0; index < sent; ++index)
      CHECK_EQ(got(place + index), item(sender, receiver, index));
  }
  [[nodiscard]] bool is_rooted() const { return call_.kind <= Kind::reduce; }

  template <typename... Arguments>
  bool make(auto blocking, auto nonblocking, Arguments... arguments) {
    if (call_.form == Form::blocking) return blocking(arguments..., comm_) == MPI_SUCCESS;
    MPI_Request request = MPI_REQUEST_NULL;
    return nonblocking(arguments..., comm_, &request) == MPI_SUCCESS &&
           MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS;
  }

  bool bcast() {
    if (root_ == world_rank) fill(out_, 0, all);
    if (!make(MPI_Bcast, MPI_Ibcast, out_.data(), count_, type(), root_argument())) return false;
    if (is_peer(root_)) expect_block(0, root_, all);
    return true;
  }

  bool scatter() {
    for (const int peer : peers_) fill(in_, place_of(peer), peer);
    const auto counts = by_peer([&](int peer) { return own_count(world_rank, peer); });
    const bool succeeded =
        call_.varies
            ? make(MPI_Scatterv, MPI_Iscatterv, in_.data(), counts.data(), places_.data(), type(),
                   out_.data(), own_count(root_, world_rank), type(), root_argument())
            : make(MPI_Scatter, MPI_Iscatter, in_.data(), count_, type(), out_.data(), count_,
                   type(), root_argument());
    if (succeeded && is_peer(root_)) expect_block(0, root_, world_rank);
    return succeeded;
  }

  bool gather() {
    fill(in_, 0, all);
    const auto counts = by_peer([&](int peer) { return own_count(peer, all); });
    const bool succeeded =
        call_.varies
            ? make(MPI_Gatherv, MPI_Igatherv, in_.data(), own_count(world_rank, all), type(),
                   out_.data(), counts.data(), places_.data(), type(), root_argument())
            : make(MPI_Gather, MPI_Igather, in_.data(), count_, type(), out_.data(), count_, type(),
                   root_argument());
    if (succeeded && root_ == world_rank) expect_blocks(all);
    return succeeded;
  }

  bool allgather() {
    fill(in_, 0, all);
    const auto counts = by_peer([&](int peer) { return own_count(peer, all); });
    const bool succeeded =
        call_.varies ? make(MPI_Allgatherv, MPI_Iallgatherv, in_.data(), own_count(world_rank, all),
                            type(), out_.data(), counts.data(), places_.data(), type())
                     : make(MPI_Allgather, MPI_Iallgather, in_.data(), count_, type(), out_.data(),
                            count_, type());
    if (succeeded) expect_blocks(all);
    return succeeded;
  }

  bool alltoall() {
    for (const int peer : peers_) fill(in_, place_of(peer), peer);
    const auto counts = by_peer([&](int peer) { return own_count(peer, world_rank); });
    const bool succeeded = call_.varies ? make(MPI_Alltoallv, MPI_Ialltoallv, in_.data(),
                                               counts.data(), places_.data(), type(), out_.data(),
                                               counts.data(), places_.data(), type())
                                        : make(MPI_Alltoall, MPI_Ialltoall, in_.data(), count_,
                                               type(), out_.data(), count_, type());
    if (succeeded) expect_blocks(world_rank);
    return succeeded;
  }

  void expect_blocks(int receiver) const {
    for (const int peer : peers_) expect_block(place_of(peer), peer, receiver);
  }

  void expect_sums(std::span<const int> senders, int receiver) const {
    for (int index = 0; index < count_; ++index) {
      unsigned sum = 0;
      for (const int sender : senders) {
        CHECK(call_.counts[sender] == count_ && (call_.roots[sender] == root_ || !is_rooted()));
        sum += item(sender, receiver, index);
      }
      CHECK_EQ(got(index), sum);
    }
  }

  bool reduce() {
    fill(in_, 0, all);
    std::span<const int> senders = peers_;
    if (call_.kind == Kind::reduce) {
      if (!make(MPI_Reduce, MPI_Ireduce, in_.data(), out_.data(), count_, type(), op(),
                root_argument()))
        return false;
      if (root_ != world_rank) return true;
    } else if (call_.kind == Kind::scan && is_peer(world_rank)) {
      if (!make(MPI_Scan, MPI_Iscan, in_.data(), out_.data(), count_, type(), op())) return false;
      senders = {senders.begin(), std::ranges::find(senders, world_rank) + 1};
    } else if (!make(MPI_Allreduce, MPI_Iallreduce, in_.data(), out_.data(), count_, type(),
                     op())) {
      return false;
    }
    expect_sums(senders, all);
    return true;
  }

  bool reduce_scatter() {
    for (const int peer : peers_) fill(in_, place_of(peer), peer);
    if (!make(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, in_.data(), out_.data(), count_,
              type(), op()))
      return false;
    expect_sums(peers_, world_rank);
    return true;
  }

  const Call& call_;
  MPI_Comm comm_;
  std::vector<int> peers_;
  int count_ = call_.counts[world_rank];
  int root_ = call_.roots[world_rank];
  int pitch_ = std::max(count_, 0) + (call_.varies ? 2 : 0);  // From one block to the next.
  std::vector<int> places_ = by_peer([this](int peer) { return place_of(peer); });
  std::vector<unsigned> in_;
  std::vector<unsigned> out_;
};

// Revokes a communicator whose ranks seem to hang. If they were only slow, the trial tests less.
class Watchdog {
 public:
  explicit Watchdog(MPI_Comm comm)
      : thread_([this, comm] {
          std::unique_lock lock(mutex_);
          if (!ended_.wait_for(lock, std::chrono::milliseconds(25), [this] { return is_over_; }))
            MPIX_Comm_revoke(comm);
        }) {}
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog() {
    std::unique_lock lock(mutex_);
    is_over_ = true;
    ended_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  bool is_over_ = false;
  std::jthread thread_;
};

class Search {
 public:
  void run_trial() {
    const bool is_inter = world_size % 2 == 0 && below(5) == 0;
    std::vector<int> order(world_size);
    std::iota(order.begin(), order.end(), 0);
    if (below(4) == 0) std::ranges::shuffle(order, random_);
    const auto place = static_cast<int>(std::ranges::find(order, world_rank) - order.begin());
    std::vector<int> peers = order;
    MPI_Comm comm = split(world, is_inter && place >= world_size / 2 ? 1 : 0, place);
    if (is_inter) {
      const auto other_half = order.begin() + (place < world_size / 2 ? world_size / 2 : 0);
      peers.assign(other_half, other_half + world_size / 2);
      MPI_Comm half = comm;
      CHECK_OK(MPI_Intercomm_create(half, 0, world, peers[0], 0, &comm));
      CHECK_OK(MPI_Comm_free(&half));
    }
    // A communicator's first collectives go by messages, and its later ones through shared memory.
    for (int left = below(3) == 0 ? below(17) : 20; left > 0; --left) CHECK_OK(MPI_Barrier(comm));

    const int usual = draw_count();
    CHECK(Part(draw_call(usual), comm, peers).make_and_check());
    std::vector calls{draw_call(usual)};
    disturb(calls.back());
    for (int left = 3; left > 0; --left)
      calls.push_back(draw_call(below(2) == 0 ? usual : draw_count()));
    CHECK_OK(MPI_Barrier(world));
    {
      std::optional<Watchdog> watchdog;
      if (world_rank == 0) watchdog.emplace(comm);
      for (const Call& call : calls)
        ++(Part(call, comm, peers).make_and_check() ? successes : failures);
      CHECK_OK(MPI_Barrier(world));
    }
    CHECK_OK(MPI_Comm_free(&comm));
  }

  int successes = 0;
  int failures = 0;

 private:
  int below(int bound) { return static_cast<int>(random_() % bound); }

  // Near a power of two, where the choice of algorithm changes.
  int draw_count() {
    const int power = 1 << below(below(4) == 0 ? 17 : 12);
    return std::max(1, below(2) == 0 ? power + below(3) - 1 : power + below(power));
  }

  Call draw_call(int count) {
    const auto kind = static_cast<Kind>(below(static_cast<int>(Kind::count)));
    const bool may_vary = kind == Kind::scatter || kind == Kind::gather ||
                          kind == Kind::allgather || kind == Kind::alltoall;
    return {.serial = ++serial_,
            .kind = kind,
            .form = below(4) == 0 ? Form::nonblocking : Form::blocking,
            .varies = may_vary && below(3) == 0,
            .has_user_op = below(2) == 0,
            .gapped = below(2) == 0 ? 0U : static_cast<unsigned>(random_()),
            .counts = std::vector(world_size, count),
            .roots = std::vector(world_size, below(world_size))};
  }

  void disturb(Call& call) {
    const int odd = below(3) == 0 ? call.roots[0] : below(world_size);
    int& count = call.counts[odd];
    const std::array others{0, -1, count - 1, count + 1, count / 2, count * 2, draw_count()};
    if (call.kind <= Kind::reduce && below(6) == 0) {
      call.roots[odd] = below(world_size + 1);
    } else {
      count = others[below(others.size())];
    }
  }

  std::mt19937 random_ = shared_random();
  unsigned serial_ = 0;
};

void search_with_a_thread() {
  CHECK_OK(MPI_Type_create_resized(MPI_UNSIGNED, 0, 2 * sizeof(unsigned), &gapped_type));
  CHECK_OK(MPI_Type_commit(&gapped_type));
  CHECK_OK(MPI_Op_create(add, 1, &user_sum));
  Search search;
  for (long trial = 0; trial < numbers.at(1); ++trial) search.run_trial();
  std::printf("calls successes=%d failures=%d\n", search.successes, search.failures);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(search_with_a_thread)});
}
