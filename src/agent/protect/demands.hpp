#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "agent/context.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// What has been asked of a protected job from outside, by a signal, a command or the clock. Any
// host may be asked, and all learn of it by an announcement.
//
//   a checkpoint   is taken at once
//   a departure    takes one too, and keeps the ranks parked while the host leaves. The rollback
//                  that follows is an ordinary one, but loses no work
//   a stop         does the same, and ends the job once the checkpoint is on disk
//
// A scheduler signals every host, so the departure of most of them is taken for a stop.
class Demands {
 public:
  // `on_change` is called whenever something new has been asked.
  Demands(const AgentContext& context, std::function<void()> on_change)
      : context_(context), on_change_(std::move(on_change)) {}

  // For a checkpoint with this stamp or a later one.
  void ask_for_checkpoint(std::uint64_t stamp);
  // Each `cause` completes "The job stopped because ..." or "The node left because ...".
  void ask_to_leave(NodeId host, const std::string& cause);
  void ask_to_stop(const std::string& cause);
  void on_announced(const protocol::Announcement& announcement);

  [[nodiscard]] std::uint64_t wanted_stamp() const { return wanted_stamp_; }
  [[nodiscard]] const std::optional<std::string>& stop() const { return stop_; }
  [[nodiscard]] const std::string* departure_of(NodeId host) const;
  // Hosts with ranks leave one at a time, so that the checkpoint outlives each.
  [[nodiscard]] std::optional<NodeId> next_to_leave(const protocol::Placement& placement) const;

 private:
  void announce(std::uint64_t subject, Bytes payload);

  const AgentContext& context_;
  std::function<void()> on_change_;
  std::uint64_t wanted_stamp_ = 0;
  std::map<NodeId, std::string> departures_;
  std::optional<std::string> stop_;
};

}  // namespace tocsin::agent
