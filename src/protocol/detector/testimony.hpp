#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "protocol/effects.hpp"

namespace tocsin::protocol {

enum class Weight : std::uint8_t {
  newcomer,    // The witness has only just become one, and has never had an answer.
  supporting,  // The silence has outlasted any harmless pause.
  ripe,        // And a late answer has had time to arrive. Only this can convict.
};

// A witness's word against a neighbor.
struct Accusation {
  NodeId node{};
  EvictionCause cause = EvictionCause::silent;
  Weight weight = Weight::ripe;

  [[nodiscard]] bool is_ripe() const { return weight == Weight::ripe; }

  friend bool operator==(const Accusation&, const Accusation&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.cause, self.weight); }
};

// A link that does not work. It blames neither end.
struct Complaint {
  NodeId peer{};
  bool ripe = false;

  friend bool operator==(const Complaint&, const Complaint&) = default;
  static auto fields(auto& self) { return std::tie(self.peer, self.ripe); }
};

// All that one node has against others right now. Each testimony replaces the one before, so
// leaving something out withdraws it.
struct Testimony {
  std::vector<Accusation> accusations;
  std::vector<Complaint> complaints;
  std::uint16_t poor_links = 0;  // Tells which end of a broken link is the likelier culprit.
  bool steady = true;            // It has not lately been stalled or cut off itself.

  // Whether it could help to evict a node, so that a judge needs it fresh.
  [[nodiscard]] bool has_charges() const {
    return !accusations.empty() || std::ranges::any_of(complaints, &Complaint::ripe);
  }
  // Whether it is reason enough to look for a judge.
  [[nodiscard]] bool is_pressing() const {
    const auto has_history = [](const Accusation& each) { return each.weight != Weight::newcomer; };
    return std::ranges::any_of(accusations, has_history) ||
           std::ranges::any_of(complaints, &Complaint::ripe);
  }

  friend bool operator==(const Testimony&, const Testimony&) = default;
  static auto fields(auto& self) {
    return std::tie(self.accusations, self.complaints, self.poor_links, self.steady);
  }
};

}  // namespace tocsin::protocol
