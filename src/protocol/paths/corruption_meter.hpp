#pragma once

#include <cstddef>
#include <deque>

#include "base/time.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

// Counts how many of a path's TCP tests came back corrupt within the last window. Load cannot cause
// that, and nor can loss.
class CorruptionMeter {
 public:
  enum class Level {
    none,
    occasional,  // It costs the data links only time.
    frequent,    // A quarter of the tests, or more.
    lasting,     // Most tests, of enough to rule out chance.
  };

  explicit CorruptionMeter(Duration window) : window_(window) {}

  void on_test(Instant now, bool is_intact) {
    while (!tests_.empty() && tests_.front().ended < now - window_) tests_.pop_front();
    tests_.push_back({now, is_intact});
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

  Duration window_;
  std::deque<Test> tests_;
};

}  // namespace tocsin::protocol
