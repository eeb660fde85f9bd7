#pragma once

#include <optional>
#include <string>
#include <utility>

#include "agent/context.hpp"

namespace tocsin::agent {

// A time in which checkpoints are put off, because some host has no room for its images, or
// none that keeps them. The job runs on meanwhile. Every host hears of each try.
class RoomShortage {
 public:
  // `awaited` completes "Node 0 has waited 10 s for ...".
  RoomShortage(const AgentContext& context, std::string awaited)
      : context_(context), awaited_(std::move(awaited)) {}

  // `refusal` is empty if every host has found room.
  void on_try(std::string refusal) {
    const bool is_new = std::exchange(refusal_, std::move(refusal)).empty();
    if (refusal_.empty()) return wait_.reset();
    if (!is_new) return;
    since_ = Clock::now();
    if (context_.first_live_node() == context_.settings.self)
      wait_ = context_.waits.add(WaitKind::disk, awaited_ + ": " + refusal_);
  }

  [[nodiscard]] bool has_lasted(Duration time) const { return length() >= time; }
  // Empty while there is no refusal.
  [[nodiscard]] std::optional<Duration> length() const {
    return refusal_.empty() ? std::nullopt : std::optional(Clock::now() - since_);
  }
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

 private:
  const AgentContext& context_;
  std::string awaited_;
  std::string refusal_;
  Instant since_;
  WaitRegistry::Registration wait_;
};

}  // namespace tocsin::agent
