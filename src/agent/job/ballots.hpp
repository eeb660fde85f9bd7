#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "agent/children/crew.hpp"
#include "protocol/node.hpp"

namespace tocsin::agent {

// Takes the votes of this node's processes to the agreement protocol, and its decisions to them.
class Ballots {
 public:
  Ballots(protocol::Node& node, Crew& crew) : node_(node), crew_(crew) {}

  void cast(ProcessId voter, const board::Agree& request);
  void forget(ProcessId voter);

  // The voters of one agreement are told in a row, within one batch. Returns true if this one is
  // left for the board's `wake_all`.
  [[nodiscard]] bool deliver(Process& voter, const protocol::Decided& decided);
  void end_batch();

 private:
  [[nodiscard]] const Descriptor& memory_for(GroupKey group);

  protocol::Node& node_;
  Crew& crew_;
  std::map<std::pair<ProcessId, AgreementKey>, std::uint64_t> tickets_;  // Of shrinks under way.

  std::size_t delivered_ = 0;
  std::optional<GroupKey> newest_group_;
  Descriptor memory_;
};

}  // namespace tocsin::agent
