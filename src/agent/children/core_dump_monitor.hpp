#pragma once

#include <sys/types.h>

#include <cstdint>

#include "agent/children/process_table.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Names the wait for a process that is dumping core, and tells when that has stalled. A large core
// may take any time, as long as it grows.
class CoreDumpMonitor {
 public:
  // Call it every `interval` while the process dumps. True once it has written nothing for the
  // outage timeout.
  [[nodiscard]] bool has_stalled(const AgentContext& context, pid_t pid, Duration interval) {
    if (!wait_) wait_ = context.waits.add(WaitKind::disk, "a process that crashed to dump core");
    const std::uint64_t before = std::exchange(written_, bytes_written_by(pid));
    idle_for_ = written_ == before ? idle_for_ + interval : Duration::zero();
    return idle_for_ >= context.settings.outage_timeout;
  }
  void stop() { wait_.reset(); }

 private:
  WaitRegistry::Registration wait_;
  std::uint64_t written_ = 0;
  Duration idle_for_{};
};

}  // namespace tocsin::agent
