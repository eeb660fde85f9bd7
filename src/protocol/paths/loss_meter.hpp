#pragma once

#include <bitset>
#include <cstdint>
#include <map>

#include "base/time.hpp"
#include "protocol/paths/messages.hpp"

namespace tocsin::protocol {

// Measures the packet loss on one direction of a path, from trains of probes.
//
// A train is counted only if at least one of its probes arrived. A pause or an outage loses whole
// trains, so it does not count as packet loss, however often it is repeated.
class LossMeter {
 public:
  struct Count {
    int sent = 0;
    int lost = 0;
    [[nodiscard]] int percent() const { return sent == 0 ? 0 : 100 * lost / sent; }
    // Whether more were lost than `expected` percent, by that many standard deviations.
    [[nodiscard]] bool exceeds(int expected, int deviations) const;
  };

  // A queue that overflows drops the tail of a train, whose head has filled it. A fault drops any
  // probe alike. So this is a sign of overflow at any speed of the port, and whoever fills it.
  struct TailDrop {
    int excess = 0;       // How many more were lost from second halves than from first halves.
    double variance = 0;  // Of that, if the same losses had fallen at random.
    void add(TailDrop other) {
      excess += other.excess;
      variance += other.variance;
    }
    [[nodiscard]] bool shows_overflow() const;
  };

  explicit LossMeter(Duration window) : window_(window) {}

  void on_probe(Instant now, const LossProbe& probe);
  // Both ends are holding back the job's traffic (traffic_hold.hpp).
  void on_traffic_held(Instant now) { last_held_ = now; }

  // These cover the window that ends now.
  [[nodiscard]] Count total(Instant now) const { return count(now, window_); }
  [[nodiscard]] LossRate rate(Instant now) const;
  [[nodiscard]] Count last_third(Instant now) const { return count(now, window_ / 3); }
  [[nodiscard]] TailDrop tail_drop(Instant now) const;  // In the last third.
  [[nodiscard]] bool has_clean_interval(Instant now) const;

 private:
  struct Train {
    Instant first_arrival;
    int length = 0;
    std::bitset<LossProbe::train_length_max> arrived;
  };

  [[nodiscard]] Count count(Instant end, Duration length) const;

  Duration window_;
  Instant last_held_ = Instant::min();
  std::map<std::uint64_t, Train> trains_;  // By round.
};

}  // namespace tocsin::protocol
