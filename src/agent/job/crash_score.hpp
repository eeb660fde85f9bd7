#pragma once

#include <algorithm>
#include <cstddef>

namespace tocsin::agent {

// Tests whether processes die on one node much more often than on the others. It is a cumulative
// sum (CUSUM): each round of deaths here adds at most one, and deaths elsewhere subtract.
//
// When ranks are killed on all nodes, the score drifts down to its floor, so chance alone seldom
// raises it to the threshold. journal/crashing-nodes.md compares the constants.
class CrashScore {
 public:
  // `here` counts the deaths on this node before it was next asked to start a process. `elsewhere`
  // counts those on the `other_nodes` since the previous round.
  void add_round(std::size_t here, std::size_t elsewhere, double other_nodes) {
    const double mean_elsewhere = static_cast<double>(elsewhere) / other_nodes;
    const double gain = std::min(1.0, static_cast<double>(here) - weight * mean_elsewhere);
    score_ = std::max(floor, score_ + gain);
  }

  [[nodiscard]] bool is_above_average() const { return score_ > 0; }
  [[nodiscard]] bool is_over_threshold() const { return score_ >= threshold; }

 private:
  static constexpr double threshold = 3;
  static constexpr double floor = -4;
  static constexpr double weight = 2;

  double score_ = 0;
};

}  // namespace tocsin::agent
