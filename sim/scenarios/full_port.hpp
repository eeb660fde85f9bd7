#pragma once

#include "sim/cluster.hpp"

namespace tocsin::sim {

// Makes the job's own traffic overflow the queue in front of a node, as a gather does. The queue
// loses that share of the packets for the node while any other node sends, and for `drain_time`
// after they have all held back their traffic. If the node is evicted its ranks move, and the load
// follows them to the next node. It ends after `length`.
struct Overload {
  double loss = 0;
  Duration drain_time{};
  Duration length{};
  PacketFilter filter;      // Which packets the queue drops.
  bool obeys_holds = true;  // Traffic from a file server does not.
};
void fill_port(Cluster& cluster, NodeId node, const Overload& overload);

}  // namespace tocsin::sim
