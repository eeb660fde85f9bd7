#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "messaging/spawn/child_launcher.hpp"
#include "recovery/collectives.hpp"

namespace tocsin::recovery {

// A new process for the dead one at `rank`.
struct Replacement {
  int rank = 0;
  ProcessId process;
  static auto fields(auto& self) { return std::tie(self.rank, self.process); }
};

// What a parent adds to its vote.
struct Offer {
  int parent = 0;  // Its rank.
  std::vector<Replacement> replacements;
  bool has_failed = false;  // No node could start some replacement.
  static auto fields(auto& self) {
    return std::tie(self.parent, self.replacements, self.has_failed);
  }
};

// The replacements that one rank starts during one recovery of a communicator.
class Replacements {
 public:
  explicit Replacements(Communicator& comm) : comm_(comm), launcher_(comm.engine()) {}

  // The first member that is not known to be dead is the parent. There this starts a replacement
  // for each dead member that has none yet, and returns them all. Elsewhere it is empty.
  //
  // Before the first decision more ranks of a node may be about to die, and they should move
  // together. So an early offer moves no rank off a live node, and may be incomplete.
  [[nodiscard]] std::optional<Offer> offer(bool is_early);

  // One of these must follow. They do nothing at a rank that has started no replacement.
  void send_join(const messaging::JoinMessage& message) { launcher_.send_join(message); }
  void send_abort() { launcher_.send_abort(); }
  [[nodiscard]] bool empty() const { return started_.empty(); }

 private:
  [[nodiscard]] bool start(bool is_last_resort, bool is_early);

  Communicator& comm_;
  messaging::ChildLauncher launcher_;
  std::map<int, ProcessId> started_;  // By rank.
};

}  // namespace tocsin::recovery
