#include "protocol/paths/segment_loss_meter.hpp"

#include <algorithm>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {
namespace {

constexpr int windows_kept = 3;

}  // namespace

void SegmentLossMeter::on_test(Instant now, SegmentCount segments) {
  while (!tests_.empty() && tests_.front().began < now - (windows_kept + 1) * window_) {
    tests_.pop_front();
  }
  tests_.push_back(
      {now - segments.age, {static_cast<int>(segments.sent), static_cast<int>(segments.lost)}});
}

LossRate SegmentLossMeter::rate(Instant now, int probe_loss) const {
  // A little evidence is enough to keep a path from vouching for its ends.
  if (!exceeds(now, probe_loss, 2)) return {};
  const int mean = count(now, window_).percent();
  const bool spans_window = tests_.front().began <= now - window_;
  int sustained = spans_window && is_clearly_lossy(now, probe_loss) ? mean : 0;
  // A third without a test is no sign of health: the handshake did not get through.
  const auto include_third_until = [&](Instant end) {
    const LossMeter::Count part = last_third(end);
    if (part.sent > 0) sustained = std::min(sustained, part.percent());
  };
  const Duration third = window_ / 3;
  for (const Instant end : {now, now - third, now - 2 * third}) include_third_until(end);
  if (last_held_ >= now - 2 * third) include_third_until(last_held_);
  return {static_cast<std::uint8_t>(mean), static_cast<std::uint8_t>(sustained)};
}

bool SegmentLossMeter::is_clearly_lossy(Instant now, int probe_loss) const {
  return count(now, window_).percent() >= thresholds::bad_port_loss && exceeds(now, probe_loss, 4);
}

LossMeter::Count SegmentLossMeter::recent_before(Instant now, Instant end) const {
  const Instant start = now - windows_kept * window_;
  return end <= start ? LossMeter::Count{} : count(end, end - start);
}

bool SegmentLossMeter::exceeds(Instant now, int probe_loss, int deviations) const {
  const int expected = std::max(probe_loss, thresholds::tolerated_loss);
  return count(now, window_).exceeds(expected, deviations) ||
         count(now, windows_kept * window_).exceeds(expected, deviations);
}

// A test without loss is counted sooner than one with, so the newest are left out altogether.
LossMeter::Count SegmentLossMeter::count(Instant end, Duration length) const {
  const Instant start = end - thresholds::segment_count_delay - length;
  LossMeter::Count sum;
  for (const Test& test : tests_) {
    if (test.began < start || test.began >= start + length) continue;
    sum.sent += test.segments.sent;
    sum.lost += test.segments.lost;
  }
  return sum;
}

}  // namespace tocsin::protocol
