#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "agent/children/kill_guard.hpp"
#include "agent/code/report_socket.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Holds a KillGuard for each process group that a rank's descendants found, as a daemon does. The
// kernel then kills those too if the agent and its supervisor are killed together.
class GroupGuards {
 public:
  // Guards take only the descriptors that `process_count` processes do not need.
  GroupGuards(const AgentContext& context, std::function<std::size_t()> process_count);

  // NAME=VALUE, by which a process finds this agent.
  [[nodiscard]] std::string variable() const;

 private:
  void on_founded(pid_t group);

  std::function<std::size_t()> process_count_;
  std::optional<ReportSocket> socket_;
  std::map<pid_t, KillGuard> guards_;
};

}  // namespace tocsin::agent
