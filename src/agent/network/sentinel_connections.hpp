#pragma once

#include <map>

#include "agent/network/connection_manager.hpp"
#include "agent/network/prober.hpp"

namespace tocsin::agent {

// Keeps an idle TCP connection to each neighbor, to tell a dead agent from a firewall that rejects
// packets for it. Both refuse new connections, but only the kernel of a dead agent also closes this
// one unprompted.
class SentinelConnections {
 public:
  SentinelConnections(const AgentContext& context, ConnectionManager& connections, Prober& prober)
      : context_(context), connections_(connections), prober_(prober) {}
  SentinelConnections(const SentinelConnections&) = delete;
  ~SentinelConnections();

  // Call it at the start, and after each view.
  void follow_overlay();
  void adopt(NodeId node, Descriptor socket);

  // True if a sentinel connection to `node` was made, and `node` has not closed it.
  [[nodiscard]] bool holds(NodeId node) const;
  // Only then is a refused connection proof that the agent of `node` is gone.
  [[nodiscard]] bool was_closed_by(NodeId node) const;

 private:
  enum class State : std::uint8_t { unmade, open, closed };
  struct Sentinel {
    IoWatcher socket;
    State state = State::unmade;
  };

  void on_ready(NodeId node);
  void dial_if_lower(NodeId node) const;

  const AgentContext& context_;
  ConnectionManager& connections_;
  Prober& prober_;
  std::map<NodeId, Sentinel> sentinels_;
};

}  // namespace tocsin::agent
