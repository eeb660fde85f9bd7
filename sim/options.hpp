#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"
#include "protocol/settings.hpp"
#include "sim/network.hpp"

namespace tocsin::sim {

// The CPU time of an agent's work. Input queues up while the agent is busy, so heavy traffic slows
// it down.
struct Costs {
  Duration wake = 50us;
  Duration receive = 10us;  // Per datagram.
  Duration send = 20us;     // Per datagram.
};

struct Options {
  std::size_t nodes = 8;
  std::size_t ranks_per_node = 1;
  std::uint64_t seed = 1;
  protocol::Settings protocol;  // The cluster fills in `job`, `self` and `node_count`.
  Conditions network;
  Tunnels::Shape tunnels;
  Costs costs;
  Duration channel_delay = 0us;  // An agent takes up to this long to notice a rank's request.
  // Prints every event and fault, to explain a run; no gain was measured. It is off because that
  // buries the result. Turn it on to replay one failing seed. No journal entry is about it; see
  // docs/simulator.md.
  bool trace = false;
};

// The seed for a scenario test: $TOCSIN_SEED, or else 1.
[[nodiscard]] std::uint64_t test_seed();

}  // namespace tocsin::sim
