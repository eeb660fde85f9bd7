#pragma once

#include <map>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::protocol {

// What a node's ranks are asking of the network, as its agent sees it.
struct Workload {
  // The nodes that blocked calls wait for, each with the time when the oldest of those calls began.
  std::map<NodeId, Instant> awaited;
  bool is_port_busy = false;  // See `thresholds::busy_port_rate`.
  // The job can lose nodes and go on: it is protected, has restarts left, or handles errors.
  bool survives_evictions = false;
};

}  // namespace tocsin::protocol
