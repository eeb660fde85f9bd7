#include "messaging/one_sided/shared_memory.hpp"

#include <algorithm>
#include <vector>

#include "messaging/engine/engine.hpp"
#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging::one_sided {
namespace {

using transport::SharedSegment;

enum class Outcome : std::uint8_t { mapped, failed, lost };

// One try at handing rank 0's memory to the others. A descriptor that is on its way is in no
// checkpoint, so a restore may lose it. All members must have begun a round before rank 0 offers.
class Round final : private Observer {
 public:
  Round(Communicator& comm, std::size_t size, std::uint32_t number)
      : comm_(comm), size_(size), number_(number), restore_count_(comm.engine().restore_count()) {
    comm.engine().add(*this);
  }

  void offer() {
    segment_ = SharedSegment::make(size_);
    outcome_ = segment_ ? Outcome::mapped : Outcome::failed;
    std::vector<int> memory;
    if (segment_) memory.push_back(segment_->segment_handle().descriptor);
    const std::vector<ProcessId>& members = comm_.members();
    comm_.engine().agent_client().send(
        board::ShareMemory{{members.begin() + 1, members.end()}, comm_.context_id(), number_},
        memory);
    if (segment_) segment_->close_handle();
  }

  [[nodiscard]] Outcome await() {
    comm_.engine().wait_until([this] {
      return outcome_ != Outcome::lost || comm_.engine().restore_count() != restore_count_ ||
             comm_.revoked() || !comm_.failed().empty();
    });
    return outcome_;
  }

  [[nodiscard]] std::unique_ptr<SharedSegment> take_segment() { return std::move(segment_); }

 private:
  // The memory is mapped at once, so that no checkpoint finds its descriptor open.
  void on_reply(board::ChannelMessage<board::AgentReply>& reply) override {
    const auto* shared = std::get_if<board::MemoryShared>(&reply.message);
    if (shared == nullptr || shared->group != comm_.context_id() || shared->round != number_)
      return;
    if (!reply.descriptors.empty())
      segment_ = SharedSegment::map(reply.descriptors[0].get(), size_);
    outcome_ = segment_ ? Outcome::mapped : Outcome::failed;
  }

  Communicator& comm_;
  std::size_t size_;
  std::uint32_t number_;
  std::uint64_t restore_count_;
  Outcome outcome_ = Outcome::lost;
  std::unique_ptr<SharedSegment> segment_;
};

}  // namespace

Status share_memory(Communicator& comm, std::size_t size, std::unique_ptr<SharedSegment>& segment) {
  for (std::uint32_t number = 0;; ++number) {
    Round round(comm, size, number);
    Status status = synchronize(comm);
    if (!status.ok()) return status;
    if (comm.rank() == 0) round.offer();
    std::vector<Outcome> outcomes;
    status = allgather_values(comm, round.await(), outcomes);
    if (!status.ok() || std::ranges::count(outcomes, Outcome::failed) > 0) return status;
    if (std::ranges::count(outcomes, Outcome::lost) > 0) continue;
    segment = round.take_segment();
    return status;
  }
}

}  // namespace tocsin::messaging::one_sided
