// Faults of whole nodes, and what became of them, for scenarios and measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"
#include "sim/cluster.hpp"

namespace tocsin::sim {

// Distinct nodes, at random, and never node 0: so up to half can be lost and leave a majority.
[[nodiscard]] Nodes draw_victims(Cluster& cluster, std::size_t count);
[[nodiscard]] Nodes with_witnesses(const Cluster& cluster, const Nodes& nodes);
[[nodiscard]] Nodes all_but(const Cluster& cluster, const Nodes& nodes);

// Each runs the cluster for that long, and then ends the fault.
void pause_for(Cluster& cluster, const Nodes& nodes, Duration length);
void cut_off_for(Cluster& cluster, const Nodes& nodes, Duration length);
void black_out_for(Cluster& cluster, Duration length);

[[nodiscard]] Nodes evicted_nodes(const Cluster& cluster);
// Whether every other running node knows of their eviction before the time is up.
[[nodiscard]] bool run_until_evicted(Cluster& cluster, const Nodes& nodes, Duration limit);

}  // namespace tocsin::sim
