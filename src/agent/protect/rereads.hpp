#pragma once

#include <functional>
#include <map>
#include <set>

#include "agent/context.hpp"
#include "protocol/recovery/plan.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// Spreads each snapshot::files::Reread to all hosts. For each path only one is kept: the newest,
// and of those, one from a node that has seen the file change.
//
// Every host has a survey to tell of, so floods of those would make each node's traffic grow with
// the job. A survey is needed only where its host's ranks go. So the host and its neighbors keep
// it, and flood it once the host is evicted or its ranks begin again elsewhere.
class Rereads {
 public:
  explicit Rereads(const AgentContext& context) : context_(context) {}

  void spread(const snapshot::files::Reread& reread);
  void keep_survey(const snapshot::files::Reread& survey);
  void on_neighbors_changed();
  void flood_survey_of(NodeId host) const;
  // Calls `done`, perhaps at once, when this host has the surveys that it needs for the plan. If
  // one does not come, since its host was lost before it told anybody, those disks count as
  // unknown.
  void await_surveys(const protocol::Plan& plan, std::function<void()> done);
  void on_announced(const protocol::Announcement& announcement);
  // For a rollback, which begins that generation. What the earlier ones have read is then void.
  [[nodiscard]] std::vector<snapshot::files::Reread> take(std::uint64_t generation);

 private:
  void end_wait();

  const AgentContext& context_;
  std::uint64_t generation_ = 0;
  std::map<std::string, snapshot::files::Reread> by_path_;
  std::map<NodeId, snapshot::files::Reread> surveys_;  // By host. They hold in all generations.
  std::set<NodeId> keepers_;                           // Those that were sent this host's survey.
  std::set<NodeId> awaited_;
  std::function<void()> on_surveys_;
  Timer patience_{context_.loop, [this] { end_wait(); }};
};

}  // namespace tocsin::agent
