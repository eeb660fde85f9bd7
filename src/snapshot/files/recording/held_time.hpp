#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/time.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

// Measures for how long the tracer holds at least one thread, or has a turn under way
// (tracer/turns.hpp). It reads the clock for each batch of stops and each change. As a profiler
// does, it looks up a path only once in some milliseconds.
class HeldTime {
 public:
  // Either may be called again before the other.
  void begin() { since_ = since_ ? since_ : Clock::now(); }
  void end() { held_ += since_ ? Clock::now() - *std::exchange(since_, {}) : 0s; }
  // The caller of `change` must still be stopped.
  void on_recorded(const change::Change& change);

  [[nodiscard]] bool has_news() const { return since_ || held_ > reported_; }
  [[nodiscard]] Watched take_report();

 private:
  [[nodiscard]] Duration held() const { return since_ ? held_ + (Clock::now() - *since_) : held_; }

  std::optional<Instant> since_;
  Duration held_{};  // Until `since_`. The next two are what `held` has returned at those times.
  Duration reported_{};
  Duration sampled_{};
  std::map<std::string, Duration> folders_;  // Each includes those below it. "" is the root.
};

// Only the tracer's main thread may use it.
[[nodiscard]] HeldTime& held_time();

}  // namespace tocsin::snapshot::files
