#pragma once

#include "sim/cluster.hpp"

namespace tocsin::sim {

// Copies that share of all datagrams off the wire. Up to `delay_max` later it sends each again: as
// it was, with a bit flipped, cut short, or to another node.
void start_attacker(Cluster& cluster, double share, Duration delay_max);

}  // namespace tocsin::sim
