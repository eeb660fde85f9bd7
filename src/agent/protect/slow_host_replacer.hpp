#pragma once

#include "agent/protect/demands.hpp"
#include "agent/protect/slow_host_policy.hpp"
#include "agent/waits/slow_host.hpp"

namespace tocsin::agent {

// Carries out --replace-slow: drains the host that holds up the job, if there is a spare. Every
// host follows the same votes, and the lowest live one acts.
class SlowHostReplacer {
 public:
  SlowHostReplacer(const AgentContext& context, Demands& demands)
      : context_(context), demands_(demands) {}

  // `hosts` is what they said as that checkpoint began.
  void on_checkpoint(const BusyPercents& hosts, const protocol::Placement& placement);

 private:
  [[nodiscard]] bool has_spare(const protocol::Placement& placement) const;

  const AgentContext& context_;
  Demands& demands_;
  SlowHostPolicy policy_;
};

}  // namespace tocsin::agent
