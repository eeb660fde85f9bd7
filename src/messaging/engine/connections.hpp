#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "messaging/engine/context.hpp"

namespace tocsin::messaging {

// The processes outside its own world to which a child of MPI_Comm_spawn is connected by
// communicators that it has freed (MPI 3.1, 10.5.4). They may still be using those, or have yet to
// receive what it sent. Any other process keeps no record, since it stays until the job ends.
class Connections {
 public:
  void begin(std::vector<ProcessId> world) {
    std::ranges::sort(world);
    world_ = std::move(world);
  }
  [[nodiscard]] bool are_tracked() const { return !world_.empty(); }

  [[nodiscard]] std::set<ProcessId> with(const Context& context) const {
    std::set<ProcessId> outsiders;
    if (!are_tracked() || context.revoked()) return outsiders;
    for (const ProcessId member : context.members()) {
      if (!std::ranges::binary_search(world_, member)) outsiders.insert(member);
    }
    return outsiders;
  }
  void on_freed(const Context& context) {
    if (!context.is_disconnected()) lasting_.merge(with(context));
  }
  void forget(std::span<const ProcessId> processes) {
    for (const ProcessId process : processes) lasting_.erase(process);
  }
  [[nodiscard]] const std::set<ProcessId>& lasting() const { return lasting_; }

 private:
  std::vector<ProcessId> world_;  // Sorted.
  std::set<ProcessId> lasting_;
};

}  // namespace tocsin::messaging
