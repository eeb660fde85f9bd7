#pragma once

#include <optional>
#include <string>

#include "launch/remote/proxy_set.hpp"

namespace tocsin::launch {

// Asks squeue again and again while the job runs, and tells the hosts when the end of the
// allocation has moved. The launcher never waits for an answer. Without one, the last end that was
// known stands.
class TimeLimitWatch {
 public:
  // `end` is empty if there is no limit.
  TimeLimitWatch(ProxySet& proxies, std::optional<Instant> end)
      : proxies_(proxies), end_(end), timer_(proxies.loop(), [this] { ask(); }) {}

  [[nodiscard]] TimeLeft time_left() const;
  // The first call begins the watch.
  void plan_question();

 private:
  void ask();
  void on_answer(const std::string& answer);

  ProxySet& proxies_;
  std::optional<Instant> end_;
  Timer timer_;
  std::optional<PipeReader> squeue_;
  std::string answer_;
  Instant asked_;
};

}  // namespace tocsin::launch
