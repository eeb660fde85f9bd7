#pragma once

#include <string>

#include "agent/context.hpp"

namespace tocsin::agent {

// Keeps the protocols' longest wait for the network in the registry of waits. Long waits that
// overlap are one outage, which is reported once, and once more if it comes to cost the majority.
class NetworkWaitTracker {
 public:
  explicit NetworkWaitTracker(const AgentContext& context) : context_(context) {}

  // Call it a few times a second.
  void update(Instant now);

 private:
  [[nodiscard]] std::string describe(const protocol::NetworkWait& wait) const;

  const AgentContext& context_;
  WaitRegistry::Registration outage_;
  WaitKind reported_kind_ = WaitKind::link;
  Instant last_long_wait_ = Instant::min();
};

}  // namespace tocsin::agent
