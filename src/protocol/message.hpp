// Everything that one agent can say to another over a link.
#pragma once

#include <tuple>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/agreement/messages.hpp"
#include "protocol/facts.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/registry/lender.hpp"

namespace tocsin::protocol {

struct Notice {
  Fact fact;
  NodeId origin{};  // Whose tree it follows. It is no part of the fact's name.

  static auto fields(auto& self) { return std::tie(self.fact, self.origin); }
};

// Give these keys back when you no longer need them.
struct KeysRecalled {
  std::vector<Recall> recalls;

  static auto fields(auto& self) { return std::tie(self.recalls); }
};

struct KeysReturned {
  std::vector<GroupKey> keys;

  static auto fields(auto& self) { return std::tie(self.keys); }
};

// Passed to `Node::send`.
struct AgentMessage {
  Bytes payload;

  static auto fields(auto& self) { return std::tie(self.payload); }
};

// Says nothing, and keeps the network's path to the receiver ready.
struct KeepWarm {};

using Message = std::variant<Notice, KeysRecalled, KeysReturned, AgentMessage, agreement::Message,
                             RosterMessage, KeepWarm>;

}  // namespace tocsin::protocol
