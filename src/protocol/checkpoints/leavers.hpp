// The requests and answers of a hand-over (hand_over.hpp).
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "protocol/checkpoints/shard_ranges.hpp"

namespace tocsin::checkpoints {

// Shards that a leaver would give to a certain node, since their ranks will run there.
struct Bequest {
  ShardRange shards;
  NodeId heir{};

  friend bool operator==(const Bequest&, const Bequest&) = default;
  static auto fields(auto& self) { return std::tie(self.shards, self.heir); }
};

struct LeaveRequest {
  std::uint32_t wave_size = 0;  // How many nodes mean to leave together. Zero withdraws it.
  // A node that asks again takes a new one, so that it cannot mistake an answer to the request that
  // it has withdrawn.
  std::uint32_t ticket = 0;
  std::vector<Bequest> bequests;

  // Returns whether that is a change.
  bool set_wave_size(std::uint32_t size) {
    if (wave_size == 0 && size > 0) ++ticket;
    return std::exchange(wave_size, size) != size;
  }
  static auto fields(auto& self) { return std::tie(self.wave_size, self.ticket, self.bequests); }
};

struct Leaver {
  NodeId node{};
  std::uint32_t ticket = 0;  // Of its request.

  friend auto operator<=>(const Leaver&, const Leaver&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.ticket); }
};

using Leavers = std::vector<Leaver>;  // Sorted.

[[nodiscard]] inline bool has_node(const Leavers& leavers, NodeId node) {
  return std::ranges::binary_search(leavers, node, {}, &Leaver::node);
}

// One answer of the root to some leavers.
struct HandOverAnswer {
  std::uint64_t number = 0;  // Grows with each answer of the same kind.
  Leavers leavers;
  std::string reason;  // Only for a refusal.

  [[nodiscard]] bool names(const Leaver& leaver) const {
    return std::ranges::binary_search(leavers, leaver);
  }

  friend auto operator<=>(const HandOverAnswer&, const HandOverAnswer&) = default;
  static auto fields(auto& self) { return std::tie(self.number, self.leavers, self.reason); }
};

}  // namespace tocsin::checkpoints
