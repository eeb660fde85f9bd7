#pragma once

#include <deque>
#include <set>
#include <span>

#include "messaging/engine/context.hpp"

namespace tocsin::messaging {

// What MPI_Comm_spawn needs to tell which dead processes its children replace. See
// spawn/vacancies.hpp.
class Losses {
 public:
  // The groups of communicators that have lost members, newest first. A program often frees such a
  // communicator before it spawns.
  [[nodiscard]] const std::deque<ProcessList>& groups() const { return groups_; }
  void add_group(const ProcessList& group) {
    constexpr std::size_t groups_max = 64;
    std::erase(groups_, group);
    groups_.push_front(group);
    if (groups_.size() > groups_max) groups_.pop_back();
  }

  // The program has learned of these deaths without an error, as from a shrink.
  void note_seen(std::span<const ProcessId> dead) { seen_.insert(dead.begin(), dead.end()); }
  [[nodiscard]] const std::set<ProcessId>& seen() const { return seen_; }

 private:
  std::deque<ProcessList> groups_;
  std::set<ProcessId> seen_;
};

}  // namespace tocsin::messaging
