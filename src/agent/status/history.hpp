#pragma once

#include "agent/job/attempt.hpp"
#include "agent/status/reports.hpp"

namespace tocsin::agent::status {

// Accumulates the protocols' events, and builds this node's snapshot for `tocsin status`.
class StatusHistory {
 public:
  explicit StatusHistory(const AgentContext& context) : context_(context) {}

  void note(const protocol::Event& event, std::int64_t time_ns);
  [[nodiscard]] NodeSnapshot snapshot(Attempt& attempt,
                                      const CheckpointServerHost& checkpoint_server,
                                      const protocol::Exclusions& exclusions) const;

 private:
  const AgentContext& context_;
  std::vector<FailureEntry> evictions_;
  std::uint64_t revokes_ = 0;
};

}  // namespace tocsin::agent::status
