#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::protocol {

// In bytes a second, whoever they belong to.
struct PortRate {
  std::uint64_t received = 0;
  std::uint64_t sent = 0;

  [[nodiscard]] std::uint64_t total() const { return received + sent; }
};

// Which checkpoint the job must have in order to go on after an eviction.
enum class CheckpointNeed : std::uint8_t {
  unknown,  // This node has no ranks to go by. If none has, the newest is assumed.
  none,     // The program has finished, and would succeed without the evicted ranks.
  any,      // It is protected, and goes back as far as it must.
  newest,   // It restores by itself, and `tocsin_restore` takes no older one.
};

// What a node's ranks are asking of the network, as its agent sees it.
struct Workload {
  // The nodes that blocked calls wait for, each with the time when the oldest of those calls began.
  std::map<NodeId, Instant> awaited;
  bool is_port_busy = false;  // See `thresholds::busy_port_rate`.
  // The job can lose nodes and go on: it is protected, has restarts left, or handles errors.
  bool survives_evictions = false;
  CheckpointNeed checkpoint_need = CheckpointNeed::unknown;
  bool is_resumed_if_it_ends = false;   // From its folder, on the hosts that answer.
  std::vector<NodeId> on_same_machine;  // Empty if the job has only one machine.
};

}  // namespace tocsin::protocol
