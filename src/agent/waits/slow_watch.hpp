#pragma once

#include "agent/job/job.hpp"
#include "agent/protect/accounts.hpp"
#include "agent/waits/slow_host.hpp"

namespace tocsin::agent {

// Finds out whether this host holds up the job, says so once, and tells the accounts.
//
// A host whose ranks wait tells its overlay neighbors how busy it is, and one that says nothing
// counts as fully busy. So no node collects, and a job that computes evenly sends nothing.
class SlowWatch {
 public:
  // Without `accounts` the job is not protected, so its ranks cannot be moved and this does
  // nothing.
  SlowWatch(const AgentContext& context, Job& job, Accounts* accounts)
      : context_(context), job_(job), accounts_(accounts) {
    if (accounts != nullptr) timer_.start(interval);
  }

  void on_report(NodeId from, std::uint8_t percent) { reports_[from] = {percent, Clock::now()}; }

 private:
  static constexpr Duration interval = 10s;  // What a BusyGauge covers.

  void check();

  const AgentContext& context_;
  Job& job_;
  Accounts* accounts_;
  Timer timer_{context_.loop, [this] { check(); }};
  std::map<NodeId, std::pair<std::uint8_t, Instant>> reports_;
  int slow_checks_ = 0;  // In a row.
  bool has_said_ = false;
};

}  // namespace tocsin::agent
