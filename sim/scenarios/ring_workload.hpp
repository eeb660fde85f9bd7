#pragma once

#include <vector>

#include "sim/cluster.hpp"

namespace tocsin::sim {

// The data links of a halo exchange: each node keeps sending full-sized segments to the next one in
// its view, and tells its agent while they do not get through, as a rank does.
class RingWorkload {
 public:
  // A sender that computes has left its data to the kernel, so only its receiver notices a stall.
  enum class Senders { wait, compute };

  explicit RingWorkload(Cluster& cluster, Senders senders = Senders::wait);
  RingWorkload(const RingWorkload&) = delete;
  RingWorkload& operator=(const RingWorkload&) = delete;

  // For how long that node's link has delivered nothing. A link to an evicted node is closed.
  [[nodiscard]] Duration stall_of(NodeId node) const;

 private:
  struct DataLink {
    NodeId peer{};
    Instant last_delivery;
  };

  void step(NodeId node);
  void publish_calls(NodeId node);
  [[nodiscard]] NodeId successor_of(NodeId node) const;

  Cluster& cluster_;
  Senders senders_;
  std::vector<DataLink> links_;  // By sender.
};

}  // namespace tocsin::sim
