#pragma once

#include <string>
#include <utility>

#include "agent/context.hpp"

namespace tocsin::agent {

// A time in which checkpoints are put off, because some host has no room for its images. The job
// runs on meanwhile. Every host hears of each try in the same vote.
class RoomShortage {
 public:
  explicit RoomShortage(const AgentContext& context) : context_(context) {}

  // `refusal` is empty if every host has found room.
  void on_try(std::string refusal) {
    const bool is_new = std::exchange(refusal_, std::move(refusal)).empty();
    if (refusal_.empty()) return wait_.reset();
    if (!is_new) return;
    since_ = Clock::now();
    if (context_.first_live_node() == context_.settings.self)
      wait_ = context_.waits.add(WaitKind::disk, "room for a checkpoint: " + refusal_);
  }

  [[nodiscard]] bool has_lasted(Duration time) const {
    return !refusal_.empty() && Clock::now() - since_ >= time;
  }
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

 private:
  const AgentContext& context_;
  std::string refusal_;
  Instant since_;
  WaitRegistry::Registration wait_;
};

}  // namespace tocsin::agent
