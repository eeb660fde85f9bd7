#include "agent/protect/room_for_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agent/job/wording.hpp"
#include "agent/limits.hpp"
#include "protocol/checkpoints/crowding.hpp"
#include "store/memory/spare_memory.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration check_interval = 100ms;

}  // namespace

RoomForRanks::RoomForRanks(const AgentContext& context, std::function<bool()> is_stopping)
    : context_(context), is_stopping_(std::move(is_stopping)) {}

void RoomForRanks::on_measured(const protocol::Placement& placement,
                               const std::map<NodeId, HostLoad>& loads) {
  const bool is_first = std::exchange(placement_, placement).blocks().empty();
  const AgentSettings& settings = context_.settings;
  const std::size_t ranks = 2 * std::size_t{placement.largest_block()};
  if (is_first && context_.first_live_node() == settings.self && settings.nodes.size() > 1 &&
      settings.spare_nodes == 0 && ranks > ranks_within_descriptor_limit()) {
    context_.print(
        fmt::format("this host has too few file descriptors to take over a lost node's ranks\n"
                    "Raise `ulimit -n` to {}, or give the job --spare-nodes.",
                    descriptors_needed(ranks) + descriptors_for_checkpoints(ranks)));
  }
  for (const auto& [host, load] : loads) {
    const std::size_t count = placement.ranks_on(host).size();
    for (const protocol::Placement::Block& block : placement.blocks_on(host))
      load_per_rank_[block.node] = {load.memory / count, load.stored / count};
  }
}

HostLoad RoomForRanks::load_on(NodeId host, const protocol::Placement& placement) const {
  HostLoad load;
  for (const protocol::Placement::Block& block : placement.blocks_on(host)) {
    if (!load_per_rank_.contains(block.node)) continue;
    load.memory += block.count * load_per_rank_.at(block.node).memory;
    load.stored += block.count * load_per_rank_.at(block.node).stored;
  }
  return load;
}

std::optional<protocol::Recovery::Room> RoomForRanks::statement() const {
  const protocol::SharedMachines machines = shared_machines(context_.settings);
  const NodeId self = context_.settings.self;
  protocol::Recovery::Room room{self, protocol::machine_of(self, machines),
                                ranks_max_by_memory(machines)};
  if (const auto limit = ranks_max_by_descriptors())
    room.ranks_max = std::min(*limit, room.ranks_max.value_or(*limit));
  return room.ranks_max || room.machine != self ? std::optional(room) : std::nullopt;
}

// The limit is each agent's own, so the nodes of one machine cannot pool what is left of theirs.
std::optional<std::uint32_t> RoomForRanks::ranks_max_by_descriptors() const {
  const std::size_t limit = ranks_within_descriptor_limit();
  if (placement_.blocks().empty() || limit >= context_.settings.rank_count) return std::nullopt;
  std::size_t total = 0;
  const std::vector<NodeId> nodes = nodes_on_own_machine(context_.settings);
  for (const NodeId node : nodes) {
    const std::size_t own = placement_.ranks_on(node).size();
    const std::size_t left = limit - std::min(limit, own);
    if (!context_.node.is_evicted(node)) total += own + left - left % placement_.largest_block();
  }
  return nodes.empty() ? limit : total;
}

std::string_view RoomForRanks::what_is_lacking() const {
  const bool lacks_descriptors =
      ranks_max_by_descriptors() && !ranks_max_by_memory(shared_machines(context_.settings));
  return lacks_descriptors ? "the file descriptors (see `ulimit -n`)" : "the memory";
}

std::optional<std::uint32_t> RoomForRanks::ranks_max_by_memory(
    const protocol::SharedMachines& machines) const {
  // If one mpiexec runs every node, the lost ranks have left their memory free.
  if (context_.settings.nodes_per_mpiexec == context_.settings.nodes.size()) return std::nullopt;
  struct Load {
    std::int64_t ranks = 0;
    std::int64_t bytes = 0;
  } own, lost;
  double stored = 0;
  for (const protocol::Placement::Block& block : placement_.blocks()) {
    const bool is_lost = context_.node.is_evicted(block.host);
    const bool is_here = protocol::machine_of(block.host, machines) ==
                         protocol::machine_of(context_.settings.self, machines);
    if (!is_lost && !is_here) continue;
    if (!load_per_rank_.contains(block.node)) return std::nullopt;
    Load& load = is_lost ? lost : own;
    load.ranks += block.count;
    load.bytes += static_cast<std::int64_t>(block.count * load_per_rank_.at(block.node).memory);
    stored += static_cast<double>(block.count * load_per_rank_.at(block.node).stored);
  }
  if (lost.bytes == 0) return std::nullopt;
  // Only what certainly cannot fit is refused.
  const std::int64_t limit = memory_for_ranks(stored / static_cast<double>(own.bytes + lost.bytes));
  const std::int64_t room = limit - own.bytes;
  if (limit <= 0 || room >= lost.bytes) return std::nullopt;
  return own.ranks + std::max<std::int64_t>(room, 0) * lost.ranks / lost.bytes;
}

// Fewer nodes need more room for the parity of the next checkpoint. That must not stop a restore.
// The last node holds no parity at all.
std::int64_t RoomForRanks::memory_for_ranks(double packed_share) const {
  const std::int64_t limit = store::memory_limit();
  if (!one_copy_node_count_) return limit;
  const AgentSettings& settings = context_.settings;
  const std::size_t node_count = context_.live_count() == 1 ? 1 : *one_copy_node_count_;
  constexpr std::uint64_t sample = 1 << 30;
  const double states =
      packed_share *
      static_cast<double>(checkpoints::room_for_one_copy({sample, 0, sample}, node_count, {})) /
      sample;
  const double allowed =
      static_cast<double>(settings.checkpoint_room.memory_max) * settings.nodes_per_mpiexec;
  return static_cast<std::int64_t>(
      std::min(static_cast<double>(limit) / (1 + states), allowed / states));
}

void RoomForRanks::wait_for_host(Attempt& attempt) {
  waiting_attempt_ = &attempt;
  waiting_until_ = Clock::now() + context_.settings.outage_timeout;
  timer_.start(check_interval);
  if (context_.first_live_node() != context_.settings.self) return;
  wait_ = context_.waits.add(WaitKind::program,
                             "a host to join, since none has room for the lost ranks");
  context_.print(
      fmt::format("no host has {} for the lost ranks, so the job waits up to {} for one to join\n"
                  "Bring one in with `tocsin join HOST`, or with `mpiexec --join`.",
                  what_is_lacking(), in_words(context_.settings.outage_timeout)));
}

void RoomForRanks::stop_waiting() {
  waiting_attempt_ = nullptr;
  timer_.stop();
  wait_.reset();
}

// The newest checkpoint goes to disk before the job ends (last_flush.hpp).
void RoomForRanks::check_wait() {
  if (Clock::now() < waiting_until_ && !is_stopping_()) return timer_.start(check_interval);
  const bool is_saved = has_checkpoint_folder(context_.settings);
  waiting_attempt_->attribution().stop(
      {static_cast<std::uint8_t>(is_saved ? saved_status : 1),
       fmt::format(
           "the job stopped because no host had {} for the lost ranks\n{}", what_is_lacking(),
           is_saved
               ? "Run it again on enough hosts, to go on from its last checkpoint."
               : "Give it --spare-nodes to avoid that, or a --checkpoint-dir to resume from.")});
}

}  // namespace tocsin::agent
