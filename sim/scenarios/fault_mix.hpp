#pragma once

#include <string>

#include "sim/cluster.hpp"

namespace tocsin::sim {

struct FaultMixOutcome {
  std::string faults;               // Their names and victims.
  std::size_t healthy_evicted = 0;  // Beyond one end of each bad pair, and the faulty nodes.
  bool goes_on = false;             // Every data link worked again before the outage timeout.
  Duration stopped_for{};           // From the last fault until then.
};

// Promise 20. Runs a ring of data links through two or three unrelated faults that never heal: bad
// pairs, ports and uplinks, mild loss, a full port and a loss of power. Together they affect only a
// minority, for which the job needs 12 nodes or more.
[[nodiscard]] FaultMixOutcome run_fault_mix(const Options& options);

}  // namespace tocsin::sim
