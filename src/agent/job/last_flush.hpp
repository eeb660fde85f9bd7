#pragma once

#include <optional>

#include "agent/context.hpp"
#include "agent/messages.hpp"
#include "agent/protect/image_store.hpp"
#include "base/lifetime.hpp"

namespace tocsin::agent {

// Holds the end of a job until its newest checkpoint is in its folder, unless --protect has
// finished. Flushes skip versions, so the disk may be far behind, and the memory goes with the job.
//
// The first host that ends the job tells all others. So it is enough that one sees the flush end.
class LastFlush {
 public:
  LastFlush(const AgentContext& context, CheckpointServerHost& server)
      : context_(context), store_(context.loop, server) {}

  // Call it again and again, from when the job's result is known until it returns true.
  [[nodiscard]] bool may_end(const JobResult& result);
  // The same for a host that is to leave a job of recovery.h. All the others may be leaving too, as
  // at the end of an allocation, so it waits for the version that was the newest at the first call.
  [[nodiscard]] bool may_leave();
  // The user will not wait, or the folder must not be written to.
  void skip() { is_skipped_ = true; }

 private:
  [[nodiscard]] bool has_last_version(const store::Confirmed& confirmed);
  [[nodiscard]] bool has_flushed_newest(const store::Confirmed& confirmed);
  void warn(const store::Version& version, const std::string& failure) const;

  const AgentContext& context_;
  ImageStore store_;
  bool is_skipped_ = false;
  std::optional<Instant> closed_at_;
  std::optional<store::Version> newest_at_leave_;
  store::Version requested_;
  store::Version answered_;  // It is on disk, or the last try has failed.
  Instant requested_at_;
  Timer poll_timer_{context_.loop, [] {}};  // Nothing else wakes the agent when the store closes.
  WaitRegistry::Registration wait_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
