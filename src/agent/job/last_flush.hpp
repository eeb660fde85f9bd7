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
  // The user will not wait, or the folder must not be written to.
  void skip() { is_skipped_ = true; }

 private:
  void warn(const store::Version& version, const std::string& failure) const;

  const AgentContext& context_;
  ImageStore store_;
  bool is_skipped_ = false;
  store::Version requested_;
  store::Version answered_;  // It is on disk, or the last try has failed.
  Instant requested_at_;
  WaitRegistry::Registration wait_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
