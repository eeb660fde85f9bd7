#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

// Counts how many of a path's TCP tests came back corrupt within the last window. Load cannot cause
// that, and nor can loss.
class CorruptionMeter {
 public:
  enum class Level {
    none,
    occasional,  // It costs the data links only time, unless their records are long.
    frequent,    // A quarter of the tests, or more.
    lasting,     // Most tests, of enough to rule out chance.
  };

  explicit CorruptionMeter(Duration window) : window_(window) {}

  void on_test(Instant now, bool is_intact) {
    while (!tests_.empty() && tests_.front().ended < now - window_) tests_.pop_front();
    tests_.push_back({now, is_intact});
    if (!is_intact) on_corruption(now);
    if (tally_.all == UINT16_MAX) return;
    ++tally_.all;
    if (!is_intact) ++tally_.corrupt;
  }
  // Of a test, or of the job's data.
  void on_corruption(Instant now) {
    while (!sightings_.empty() && sightings_.front() < now - window_) sightings_.pop_front();
    if (last_corruption() < now - thresholds::round) sightings_.push_back(now);
  }
  // Unless corruption is being traced, the tally lasts only while more is seen.
  void age_tally(Instant now) {
    if (!is_recent(now)) tally_ = {};
  }

  [[nodiscard]] TestTally tally() const { return tally_; }
  [[nodiscard]] bool is_recent(Instant now) const { return last_corruption() >= now - window_; }
  // It was seen in each quarter of the window, which neither one burst nor two can explain.
  [[nodiscard]] bool persists(Instant now) const {
    std::bitset<4> quarters;
    for (const Instant seen : sightings_) {
      const auto quarter = static_cast<std::size_t>((now - seen) / (window_ / 4));
      if (quarter < quarters.size()) quarters.set(quarter);
    }
    return quarters.all();
  }

  [[nodiscard]] Level level(Instant now) const {
    std::size_t total = 0;
    std::size_t corrupt = 0;
    // Tests are more frequent after a corrupt one, so a short burst can make up most of them. A
    // burst does not reach into both the first quarter of the window and the last.
    bool was_early = false;
    bool was_late = false;
    for (const Test& test : tests_) {
      if (test.ended < now - window_) continue;
      ++total;
      if (test.is_intact) continue;
      ++corrupt;
      was_early |= test.ended < now - 3 * window_ / 4;
      was_late |= test.ended > now - window_ / 4;
    }
    if (corrupt == 0) return Level::none;
    if (4 * corrupt < total) return Level::occasional;
    const bool lasts =
        total >= thresholds::corruption_tests_min && 2 * corrupt > total && was_early && was_late;
    return lasts ? Level::lasting : Level::frequent;
  }

 private:
  struct Test {
    Instant ended;
    bool is_intact = true;
  };

  [[nodiscard]] Instant last_corruption() const {
    return sightings_.empty() ? Instant::min() : sightings_.back();
  }

  Duration window_;
  std::deque<Test> tests_;
  std::deque<Instant> sightings_;  // No more than one for each round.
  TestTally tally_;
};

}  // namespace tocsin::protocol
