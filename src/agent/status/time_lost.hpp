#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>

namespace tocsin::agent::status {

// Where a protected run's time has gone, in all its jobs, as one node knows it. Times are in
// microseconds, and leave out the time between jobs.
struct TimeLost {
  std::int64_t elapsed = 0;
  std::int64_t checkpoints = 0;
  std::int64_t redone = 0;  // From a checkpoint until the fault after it had stopped the ranks.
  std::int64_t restoring = 0;
  std::int64_t watching = 0;  // For which tracers have held ranks.
  std::int64_t slow_host = 0;
  // The most that a node's tracer has spent on one folder, and that folder.
  std::pair<std::int64_t, std::string> watched_folder;
  std::uint32_t rollbacks = 0;
  std::uint32_t resumes = 0;

  // The time in which the program has got on. Losses can overlap, and so exceed the whole.
  [[nodiscard]] std::int64_t useful() const {
    std::int64_t rest = std::max(elapsed, 0L);
    for (const std::int64_t loss : {checkpoints, redone, restoring, watching, slow_host})
      rest -= std::clamp(loss, 0L, rest);
    return rest;
  }
  [[nodiscard]] double share(std::int64_t part) const {
    return elapsed > 0 ? static_cast<double>(part) / static_cast<double>(elapsed) : 0;
  }
  [[nodiscard]] double goodput() const { return share(useful()); }
  // Takes in the delays that another node knows of. See agent/protect/accounts.hpp.
  void merge(const TimeLost& other) {
    watching = std::max(watching, other.watching);
    slow_host = std::max(slow_host, other.slow_host);
    watched_folder = std::max(watched_folder, other.watched_folder);
  }
  // The goodput and the losses, as in "94.1%; checkpoints took 2.6%, ...".
  [[nodiscard]] std::string in_words() const {
    const auto percent = [this](std::int64_t part) { return 100 * share(part); };
    std::string text =
        fmt::format("{:.1f}%; checkpoints took {:.1f}%, work done again {:.1f}%, restoring {:.1f}%",
                    100 * goodput(), percent(checkpoints), percent(redone), percent(restoring));
    if (slow_host > 0) text += fmt::format(", slow hosts {:.1f}%", percent(slow_host));
    text += fmt::format(", watching files {:.1f}%", percent(watching));
    if (percent(watched_folder.first) >= 1) text += ", mostly in " + watched_folder.second;
    return text;
  }

  static auto fields(auto& self) {
    return std::tie(self.elapsed, self.checkpoints, self.redone, self.restoring, self.watching,
                    self.slow_host, self.watched_folder.first, self.watched_folder.second,
                    self.rollbacks, self.resumes);
  }
};

}  // namespace tocsin::agent::status
