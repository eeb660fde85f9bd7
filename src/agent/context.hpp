#pragma once

#include <fmt/format.h>

#include "agent/agent.hpp"
#include "agent/event_log.hpp"
#include "base/event_loop.hpp"
#include "base/wait_registry.hpp"
#include "protocol/node.hpp"

namespace tocsin::snapshot::files {
class Watcher;
}

namespace tocsin::agent {

// What the components of an agent share. Everything here outlives those components.
struct AgentContext {
  const AgentSettings& settings;
  EventLoop& loop;
  protocol::Node& node;
  EventLog& log;
  WaitRegistry& waits;
  std::function<void(const std::string& text)> print;  // A message for the user, on standard error.
  snapshot::files::Watcher* watcher = nullptr;         // Null unless the job is protected.
  Instant started = Clock::now();

  [[nodiscard]] const std::string& name_of(NodeId other) const {
    return settings.nodes[index_of(other)].name;
  }
  [[nodiscard]] Duration job_age(Instant now) const {
    return now - started + settings.job_age_at_start;
  }
  // Such as "node 3 (h3)".
  [[nodiscard]] std::string describe(NodeId other) const {
    return fmt::format("node {} ({})", index_of(other), name_of(other));
  }
  [[nodiscard]] std::size_t live_count() const {
    std::size_t live = 0;
    for (std::size_t index = 0; index < settings.nodes.size(); ++index)
      live += node.is_evicted(node_at(index)) ? 0 : 1;
    return live;
  }
  // Searches cyclically from `first`. This node always counts as live, so the search ends.
  [[nodiscard]] NodeId first_live_node(NodeId first = {}) const {
    while (first != settings.self && node.is_evicted(first)) {
      first = node_at((index_of(first) + 1) % settings.nodes.size());
    }
    return first;
  }
};

}  // namespace tocsin::agent
