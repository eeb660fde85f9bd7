// What agents exchange to test the path between them, and what they report of it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/checkpoints/inventory.hpp"
#include "protocol/paths/thresholds.hpp"
#include "protocol/paths/workload.hpp"

namespace tocsin::protocol {

// The share of datagrams lost over one test window, in percent.
struct LossRate {
  std::uint8_t mean = 0;
  // The window is split into thirds, and this is the lowest of their loss rates, so that a short
  // burst of loss does not raise it. It is 0 until there are enough samples.
  std::uint8_t sustained = 0;

  [[nodiscard]] LossRate worse_of(LossRate other) const {
    return {std::max(mean, other.mean), std::max(sustained, other.sustained)};
  }
  static auto fields(auto& self) { return std::tie(self.mean, self.sustained); }
};

// The proposer's order to hold back the job's traffic, and what a node has done (traffic_hold.hpp).
enum class HoldOrder : std::uint8_t { none, begin, end };
enum class HoldPhase : std::uint8_t {
  none,  // There has been no hold, or the last one was ended early.
  holding,
  completed,  // The last hold ran its full length.
  futile,     // It did, but this node's port stayed loaded, and so it proves nothing.
};

// To find which end corrupts the records of a stalled link, all paths of both ends are tested
// often.
enum class Tracing : std::uint8_t { none, for_another_path, for_this_path };

// Rounds are numbered by the sender's clock. An echo of a recent one proves a round trip.
struct RoundStamp {
  std::uint64_t round = 0;
  std::uint64_t echo = 0;  // The latest round heard from the receiver, or 0.
  LossRate loss;           // Of the receiver's probes.
  HoldPhase hold = HoldPhase::none;
  bool is_busy = false;           // The sender's port is moving much data.
  bool has_stalled_link = false;  // A link of the sender's to the receiver.
  bool wants_full_size = false;   // The sender has lately had no probe of the full size.
  Tracing tracing = Tracing::none;

  static auto fields(auto& self) {
    return std::tie(self.round, self.echo, self.loss, self.hold, self.is_busy,
                    self.has_stalled_link, self.wants_full_size, self.tracing);
  }
};

// Sent once in each round of a test. It travels on the control link, so it can be relayed.
struct PathPing {
  RoundStamp stamp;
  bool is_request = false;       // The sender is testing the path, and not only answering.
  std::uint8_t survey_hops = 0;  // If over 1, the receiver is to test all its overlay links too.

  static auto fields(auto& self) { return std::tie(self.stamp, self.is_request, self.survey_hops); }
};

// One datagram of a train that is sent back to back, and never resent or relayed.
struct LossProbe {
  static constexpr std::uint8_t train_length_max = 2 * thresholds::train_length;

  RoundStamp stamp;
  std::uint8_t index = 0;
  std::uint8_t train_length = 0;
  // A probe that has any belongs to no train. Its link adds what a full-sized datagram takes.
  Bytes padding;

  static auto fields(auto& self) {
    return std::tie(self.stamp, self.index, self.train_length, self.padding);
  }
};

// Whether TCP gets through to a peer. Only time in which the peer answers pings counts, so that a
// paused peer does not look like a bad path. The window is `thresholds::window`.
enum class PathState : std::uint8_t {
  unknown,             // Nothing can be said yet, or the peer does not answer.
  working_recently,    // It works, but has not done so for a whole window yet.
  working_throughout,  // It has worked for a whole window.
  failing,             // It has not worked for half a window, now or lately, or is congested.
  broken,              // It has not worked for a whole window.
};

// Of TCP tests, since corruption was first seen on the path or began to be traced.
struct TestTally {
  std::uint16_t all = 0;
  std::uint16_t corrupt = 0;

  static auto fields(auto& self) { return std::tie(self.all, self.corrupt); }
};

struct PathReport {
  NodeId peer{};
  PathState state = PathState::unknown;
  LossRate loss;            // In the worse direction.
  bool is_in_use = false;   // Within the last window a link on it stalled, or a call waited on it.
  bool is_overdue = false;  // It is in use, and has been bad for `thresholds::patience`.
  // The path is broken by corruption: of most TCP tests, or of all that a link tries to deliver.
  bool corrupts = false;
  bool was_bad_when_idle = false;  // It stayed bad while the job's traffic was held back.
  bool will_end_job = false;       // A link has been stalled for `thresholds::fatal_stall_min`.
  TestTally tests;
  bool was_bad_before_silence = false;  // Which has only just begun.

  [[nodiscard]] bool is_bad() const {
    return state == PathState::broken || loss.sustained >= thresholds::bad_port_loss;
  }
  static auto fields(auto& self) {
    return std::tie(self.peer, self.state, self.loss, self.is_in_use, self.is_overdue,
                    self.corrupts, self.was_bad_when_idle, self.will_end_job, self.tests,
                    self.was_bad_before_silence);
  }
};

// Whether a node's port has lately carried more than the agents' own tests, whoever sent it.
enum class PortLoad : std::uint8_t {
  none,
  loaded,
  despite_hold,  // A recent hold was futile, and another one would be too.
};

// One node's input to the decision to evict a node whose heartbeats still arrive.
struct HealthReport {
  std::vector<PathReport> paths;  // Empty unless some are being tested.
  checkpoints::Inventory inventory;
  bool survives_evictions = false;  // The job, as far as this node knows.
  PortLoad load = PortLoad::none;
  CheckpointNeed checkpoint_need = CheckpointNeed::unknown;

  [[nodiscard]] bool has_silent_bad_path() const {
    return std::ranges::any_of(paths, &PathReport::was_bad_before_silence);
  }
  [[nodiscard]] bool has_bad_path() const {
    return std::ranges::any_of(paths, &PathReport::is_bad);
  }
  static auto fields(auto& self) {
    return std::tie(self.paths, self.inventory, self.survives_evictions, self.load,
                    self.checkpoint_need);
  }
};

}  // namespace tocsin::protocol
