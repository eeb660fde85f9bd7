#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/log_event.hpp"
#include "base/time.hpp"
#include "protocol/checkpoints/progress.hpp"
#include "protocol/checkpoints/view.hpp"

namespace tocsin::checkpoints {

[[nodiscard]] LogEvent checkpoint_event(const Version& version, std::string state,
                                        std::string cause);

// One step of the root, which its coordinators take in turn. Every live node has reported in this
// view, so the root knows all that an earlier root told any of them.
struct RootStep {
  Instant now;
  Stamp time_of_day = 0;
  const View& view;
  const Progress& job;
  Watermarks& watermarks;
  Leavers leavers;                         // The nodes that are to be given no shard and no parity.
  std::span<const Bequest> placed_images;  // See CommitProtocol::on_ranks_placed.

  std::vector<LogEvent> events;
  std::optional<Instant> step_again;

  // An id above `previous`.
  [[nodiscard]] DecisionId next_id(const DecisionId& previous, const Version& version) const {
    return {view.number(), std::max(time_of_day, previous.stamp + 1), version};
  }
  void log(const Version& version, std::string state, std::string cause) {
    events.push_back(checkpoint_event(version, std::move(state), std::move(cause)));
  }
  void wake_at(Instant when) { step_again = std::min(step_again.value_or(when), when); }
};

}  // namespace tocsin::checkpoints
