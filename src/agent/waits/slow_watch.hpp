#pragma once

#include "agent/job/job.hpp"
#include "agent/waits/slow_host.hpp"

namespace tocsin::agent {

// Finds out whether this host holds up the job, says so once, and counts the time that it costs.
//
// A host whose ranks wait tells its overlay neighbors how busy it is, and one that says nothing
// counts as fully busy. So no node collects, and a job that computes evenly sends nothing.
class SlowWatch {
 public:
  // It does nothing unless the job is protected, since only then can the ranks be moved.
  SlowWatch(const AgentContext& context, Job& job) : context_(context), job_(job) {
    if (context.settings.protect) timer_.start(interval);
  }

  void on_report(NodeId from, std::uint8_t percent) { reports_[from] = {percent, Clock::now()}; }
  [[nodiscard]] Duration time_lost() const { return time_lost_; }

 private:
  static constexpr Duration interval = 10s;  // What a BusyGauge covers.

  void check();

  const AgentContext& context_;
  Job& job_;
  Timer timer_{context_.loop, [this] { check(); }};
  std::map<NodeId, std::pair<std::uint8_t, Instant>> reports_;
  int slow_checks_ = 0;  // In a row.
  bool has_said_ = false;
  Duration time_lost_{};
};

}  // namespace tocsin::agent
