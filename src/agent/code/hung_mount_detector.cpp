#include "agent/code/hung_mount_detector.hpp"

#include <utility>

namespace tocsin::agent {
namespace {

// Together these outlast a file server's usual failover, and still let a job move on within 90 s
// if two hosts in a row have hung.
constexpr Duration start_patience = 30s;
constexpr Duration probe_patience = 10s;

}  // namespace

HungMountDetector::HungMountDetector(EventLoop& loop, Program& program,
                                     std::function<bool()> is_starting,
                                     std::function<void()> on_hung)
    : program_(program),
      is_starting_(std::move(is_starting)),
      on_hung_(std::move(on_hung)),
      timer_(loop, [this] { check(); }) {}

void HungMountDetector::renew() {
  awaits_answer_ = false;
  timer_.start(start_patience);
}

void HungMountDetector::check() {
  if (!is_starting_()) return;
  if (std::exchange(awaits_answer_, true) && *is_probing_) return on_hung_();
  if (!std::exchange(*is_probing_, true)) {
    program_.probe_files([is_probing = is_probing_] { *is_probing = false; });
  }
  timer_.start(probe_patience);
}

}  // namespace tocsin::agent
