#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/effects.hpp"

namespace tocsin::protocol {

enum class SuspicionLevel : std::uint8_t {
  new_witness,     // The witness is new, and the suspect has never answered it.
  past_tolerance,  // The suspect has been silent for the pause tolerance.
  timed_out,       // And for `timing::answer_margin` more. An eviction needs this level.
};

// How long ago the suspect last answered the witness. Unlike a timeout, this does not begin again
// when the network heals in part.
enum class Absence : std::uint8_t {
  brief,
  lasting,      // As long as it takes to evict a silent node.
  past_outage,  // The outage timeout.
};

// One witness's evidence that a neighbor has failed.
struct Suspicion {
  NodeId node{};
  EvictionCause cause = EvictionCause::silent;
  SuspicionLevel level = SuspicionLevel::timed_out;
  bool is_heard = false;  // The suspect can send to the witness, but not receive from it.
  Absence absence = Absence::brief;

  [[nodiscard]] bool has_timed_out() const { return level == SuspicionLevel::timed_out; }

  friend bool operator==(const Suspicion&, const Suspicion&) = default;
  static auto fields(auto& self) {
    return std::tie(self.node, self.cause, self.level, self.is_heard, self.absence);
  }
};

// All of one witness's current suspicions. Each report replaces the one before, so a suspicion is
// withdrawn by leaving it out.
struct SuspicionReport {
  std::vector<Suspicion> suspicions;
  bool expects_suspicion = false;  // See `timing::ballot_lead`. It is no evidence against anybody.

  // If so, the report could contribute to an eviction, and the proposer needs it kept up to date.
  [[nodiscard]] bool has_suspicions() const { return !suspicions.empty(); }
  [[nodiscard]] bool reports_crash_of(NodeId node) const {
    return std::ranges::any_of(suspicions, [node](const Suspicion& each) {
      return each.node == node && each.cause == EvictionCause::refused;
    });
  }
  // Whether the report justifies starting a Paxos ballot.
  [[nodiscard]] bool needs_proposer() const {
    const auto has_history = [](const Suspicion& each) {
      return each.level != SuspicionLevel::new_witness;
    };
    return expects_suspicion || std::ranges::any_of(suspicions, has_history);
  }

  friend bool operator==(const SuspicionReport&, const SuspicionReport&) = default;
  static auto fields(auto& self) { return std::tie(self.suspicions, self.expects_suspicion); }
};

}  // namespace tocsin::protocol
