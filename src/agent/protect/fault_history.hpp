#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.hpp"

namespace tocsin::agent {

// When a run's latest faults came, and how long it may expect to wait for the next.
//
// That is the mean of the last eight gaps. But faults come in bursts, so the last k gaps count
// instead if their mean is over 8 / k times shorter, which chance seldom makes it. A calm that has
// lasted for twice the estimate shows that the burst is over. See journal/checkpoint-interval.md.
class FaultHistory {
 public:
  // For another host, or for the job that resumes the run. Time in the queue is thus left out.
  struct Record {
    std::uint32_t count = 0;
    std::vector<std::uint32_t> ages;  // Of `times_`, in ticks.

    static auto fields(auto& self) { return std::tie(self.count, self.ages); }
  };

  explicit FaultHistory(Instant began) : times_{began} {}

  void add(Instant now) {
    ++count_;
    times_.push_front(now);
    if (times_.size() > gaps_max + 1) times_.pop_back();
  }

  [[nodiscard]] Record record(Instant now) const {
    Record record{count_};
    for (const Instant time : times_) record.ages.push_back((now - time) / tick);
    return record;
  }

  // Keeps whichever history has more faults or, with as many, goes further back.
  void merge(Instant now, const Record& other) {
    const Record own = record(now);
    if (other.ages.empty() ||
        std::tie(other.count, other.ages.back()) <= std::tie(own.count, own.ages.back()))
      return;
    count_ = other.count;
    times_.clear();
    for (const std::uint32_t age : other.ages) times_.push_back(now - age * tick);
  }

  // Empty until there has been a fault.
  [[nodiscard]] std::optional<Duration> between_faults(Instant now) const {
    const std::int64_t gaps = std::ssize(times_) - 1;
    if (gaps == 0) return std::nullopt;
    Duration least = Duration::max();
    for (std::int64_t k = 1; k <= gaps; ++k)
      least = std::min(least, (now - times_[k]) / k * gaps / k);
    return std::max(least, (now - times_.front()) / 2);
  }

 private:
  static constexpr std::size_t gaps_max = 8;
  static constexpr Duration tick = 100ms;

  std::uint32_t count_ = 0;
  std::deque<Instant> times_;  // Newest first. The start of the run counts as the first.
};

}  // namespace tocsin::agent
