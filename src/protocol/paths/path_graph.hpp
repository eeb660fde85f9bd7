#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "protocol/paths/messages.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

using HealthReports = std::map<NodeId, HealthReport>;  // By reporter.

// Both ends' reports of one path.
struct Edge {
  NodeId low{};
  NodeId high{};
  PathState state = PathState::unknown;
  LossRate loss;  // After `subtract_baseline`, only the excess over the baseline.
  bool is_in_use = false;
  bool is_overdue = false;
  bool corrupts = false;
  bool was_bad_when_idle = false;
  bool will_end_job = false;
  int tests = 0;  // See TestTally.
  int corrupt_tests = 0;
  PortLoad load = PortLoad::none;  // At the end that has more.

  [[nodiscard]] bool touches(NodeId node) const { return low == node || high == node; }
  [[nodiscard]] NodeId other_end(NodeId node) const { return low == node ? high : low; }
  [[nodiscard]] bool is_good() const {
    return state == PathState::working_throughout && loss.mean <= thresholds::good_loss_max;
  }
  // Weaker than `is_good`: enough to clear the ports at its own ends, but not to blame another
  // path.
  [[nodiscard]] bool seems_good() const { return state != PathState::unknown && !is_doubtful(); }
  [[nodiscard]] bool is_doubtful() const {
    return state >= PathState::failing || loss.mean > thresholds::good_loss_max;
  }
  [[nodiscard]] bool is_bad(int lossy_percent = thresholds::bad_pair_loss) const {
    return state == PathState::broken || loss.sustained >= lossy_percent;
  }
  // Data gets through, though perhaps with the loss of two tolerable ports.
  [[nodiscard]] bool is_usable() const {
    return state == PathState::working_throughout && loss.mean < thresholds::bad_pair_loss;
  }
  // A queue that overflows corrupts nothing. It may spare the probes, which have priority in the
  // sender's own queue, and it may be one that neither end can see.
  [[nodiscard]] bool may_be_only_full() const {
    return (loss.mean > 0 || load != PortLoad::none) && !was_bad_when_idle && !corrupts &&
           !will_end_job;
  }
  [[nodiscard]] bool is_stopped_by_rare_corruption() const {
    return corrupts && 2 * corrupt_tests <= tests;
  }
  [[nodiscard]] bool stops_the_job() const { return is_in_use && is_bad(); }
};

using Edges = std::vector<Edge>;

[[nodiscard]] Edges merge_reports(const HealthReports& reports, const std::vector<NodeId>& members);

// Removes and returns the nodes that bad paths cut off from the rest, as a bad uplink does.
[[nodiscard]] std::vector<NodeId> remove_cut_off_nodes(Edges& edges);
void remove_node(Edges& edges, NodeId node);

// Leaves only the loss that exceeds the network's baseline, which is the loss on the median node's
// best path. Returns false if the network is too lossy or too broken to have one.
[[nodiscard]] bool subtract_baseline(Edges& edges, std::size_t member_count);

}  // namespace tocsin::protocol
