#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "agent/job/attempt.hpp"
#include "agent/machines.hpp"
#include "agent/protect/image_sizes.hpp"

namespace tocsin::agent {

// Keeps a rollback from giving this machine more ranks than it has the memory or the descriptors
// for. They would fail, and would then move on to overfill the next host.
//
// The ranks of a logical node share memory, so they move together. If no host has room for them,
// the job waits for one to join, and stops after --outage-timeout.
class RoomForRanks {
 public:
  RoomForRanks(const AgentContext& context, std::function<bool()> is_stopping);

  // The ranks have run in `placement`. `loads` has the hosts whose loads are known.
  void on_measured(const protocol::Placement& placement, const std::map<NodeId, HostLoad>& loads);
  // Where the ranks have last run. It has none until they first have, in this host's time.
  [[nodiscard]] const protocol::Placement& placement() const { return placement_; }
  // That host's load in `placement`, as far as the sizes are known.
  [[nodiscard]] HostLoad load_on(NodeId host, const protocol::Placement& placement) const;
  // If so, the store cannot give way to more ranks, and needs more room for them itself.
  // `node_count` is of the nodes that were alive when it was taken. Empty for two copies.
  void set_one_copy_in_memory(std::optional<std::size_t> node_count) {
    one_copy_node_count_ = node_count;
  }
  // For this host's vote on a plan. Empty if it has nothing to say.
  [[nodiscard]] std::optional<protocol::Recovery::Room> statement() const;

  // `attempt` must last until `stop_waiting`.
  void wait_for_host(Attempt& attempt);
  void stop_waiting();
  [[nodiscard]] bool is_waiting() const { return waiting_attempt_ != nullptr; }

 private:
  // Sizes that are unknown set no limit.
  [[nodiscard]] std::optional<std::uint32_t> ranks_max_by_memory(
      const protocol::SharedMachines& machines) const;
  [[nodiscard]] std::optional<std::uint32_t> ranks_max_by_descriptors() const;
  // Completes "no host has".
  [[nodiscard]] std::string_view what_is_lacking() const;
  // For ranks whose images are `packed_share` of their memory.
  [[nodiscard]] std::int64_t memory_for_ranks(double packed_share) const;
  void check_wait();

  const AgentContext& context_;
  std::function<bool()> is_stopping_;
  protocol::Placement placement_;
  std::map<NodeId, HostLoad> load_per_rank_;  // By logical node.
  // How many nodes shared the parity of the newest checkpoint, if that is one copy in memory.
  std::optional<std::size_t> one_copy_node_count_;

  Attempt* waiting_attempt_ = nullptr;
  Instant waiting_until_;
  WaitRegistry::Registration wait_;
  Timer timer_{context_.loop, [this] { check_wait(); }};
};

}  // namespace tocsin::agent
