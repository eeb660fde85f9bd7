#pragma once

#include <string>
#include <vector>

#include "agent/context.hpp"

namespace tocsin::agent {

// Keeps the protocols' longest wait for the network in the registry of waits. Long waits that
// overlap are one outage, which is reported once, and once more if it comes to stop the job.
class NetworkWaitTracker {
 public:
  explicit NetworkWaitTracker(const AgentContext& context) : context_(context) {}

  // Call it a few times a second.
  void update(Instant now);

 private:
  [[nodiscard]] std::string describe(const protocol::NetworkWait& wait) const;
  [[nodiscard]] std::string describe_holders(const std::vector<NodeId>& holders) const;

  const AgentContext& context_;
  WaitRegistry::Registration outage_;
  bool has_reported_stop_ = false;
  Instant last_long_wait_ = Instant::min();
};

}  // namespace tocsin::agent
