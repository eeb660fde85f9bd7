#pragma once

#include "agent/agent.hpp"
#include "agent/network/datagram_socket.hpp"
#include "base/event_loop.hpp"
#include "protocol/membership/leave_proxy.hpp"

namespace tocsin::launch {

// Runs the LeaveProxy for a dead agent, on that agent's UDP port. The TCP port stays closed.
class LeaveProxyRunner {
 public:
  // Throws Error if the port has been taken meanwhile.
  LeaveProxyRunner(EventLoop& loop, const agent::AgentSettings& job, NodeId node,
                   const agent::SocketAddress& port, ByteView saved_state);

  [[nodiscard]] bool is_done() const { return leave_proxy_.is_done(); }

 private:
  void flush();

  protocol::LeaveProxy leave_proxy_;
  std::vector<agent::NodeAddress> nodes_;
  agent::DatagramSocket socket_;
  Timer deadline_;
};

}  // namespace tocsin::launch
