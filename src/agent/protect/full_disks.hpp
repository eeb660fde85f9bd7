#pragma once

#include <optional>
#include <string>

#include "agent/context.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// Follows what the tracer reports of full disks. It registers the tracer's wait for room, so that
// the user is told, and decides when the job has to roll back or to end.
class FullDisks {
 public:
  struct Verdict {
    bool ends_job = false;  // Otherwise the job rolls back.
    std::string why;
  };

  explicit FullDisks(const AgentContext& context) : context_(context) {}

  // `version` is the one to which a rollback would go now. Empty if the job just goes on.
  [[nodiscard]] std::optional<Verdict> on_news(const snapshot::files::OutOfRoom& news,
                                               std::uint64_t version);

 private:
  [[nodiscard]] Verdict on_lost_writes(const snapshot::files::OutOfRoom& news,
                                       std::uint64_t version);

  const AgentContext& context_;
  WaitRegistry::Registration wait_;
  std::uint64_t retried_version_ = 0;
  int loss_count_ = 0;  // Since that version.
};

}  // namespace tocsin::agent
