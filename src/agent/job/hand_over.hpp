#pragma once

#include <optional>
#include <set>

#include "agent/context.hpp"
#include "agent/protect/image_store.hpp"

namespace tocsin::agent {

// Keeps a node that has had notice in a job of recovery.h until the nodes that stay hold all of the
// checkpoint (protocol/checkpoints/hand_over.hpp). Its ranks run on meanwhile, but no version that
// needs the node is confirmed. Under --protect, PlannedExits does this.
//
//   The node leaves           if
//   at once                   the job has no checkpoint, or every node has had notice
//   once it is released       the nodes that stay have room
//   when it is held back      they have none, but could rebuild the checkpoint
//   after --outage-timeout    they could not, and no host has joined to make room
class HandOver {
 public:
  HandOver(const AgentContext& context, CheckpointServerHost& server)
      : context_(context), server_(server), store_(context.loop, server) {}

  // Call it again and again, from the notice until it returns true.
  [[nodiscard]] bool may_leave();
  void on_announced(const protocol::Announcement& announcement);
  void on_admission() { next_try_ = {}; }

 private:
  void ask_to_leave(std::size_t wave_size);
  [[nodiscard]] bool is_named_in(const checkpoints::HandOverAnswer& answer) const;

  const AgentContext& context_;
  CheckpointServerHost& server_;
  ImageStore store_;
  std::set<NodeId> given_notice_;
  std::optional<Instant> began_;  // When this node got its notice.
  Instant next_try_;
  Instant asked_;  // When the request that stands was made.
  checkpoints::LeaveRequest request_;
  store::Watermarks status_;  // As of the last poll.
  Timer poll_{context_.loop, [] {}};
  WaitRegistry::Registration wait_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
