#pragma once

#include <map>

#include "agent/context.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// Spreads each snapshot::files::Reread to all hosts. For each path only one is kept: the newest,
// and of those, one from a node that has seen the file change.
class Rereads {
 public:
  explicit Rereads(const AgentContext& context) : context_(context) {}

  void announce(const snapshot::files::Reread& reread) const;
  void on_announced(const protocol::Announcement& announcement);
  // For a rollback, which begins that generation. What the earlier ones have read is then void.
  [[nodiscard]] std::vector<snapshot::files::Reread> take(std::uint64_t generation);

 private:
  const AgentContext& context_;
  std::uint64_t generation_ = 0;
  std::map<std::string, snapshot::files::Reread> by_path_;
  std::map<NodeId, snapshot::files::Reread> surveys_;  // By host. They hold in all generations.
};

}  // namespace tocsin::agent
