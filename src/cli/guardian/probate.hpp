#pragma once

#include "agent/agent.hpp"
#include "agent/network/datagram_socket.hpp"
#include "base/event_loop.hpp"
#include "protocol/executor.hpp"

namespace tocsin::cli {

// Runs a dead agent's executor on the UDP port that the agent had. Its TCP port stays closed.
class Probate {
 public:
  // Throws Error if the port has been taken meanwhile.
  Probate(EventLoop& loop, const agent::Settings& job, NodeId node, const agent::Address& port,
          ByteView will);

  [[nodiscard]] bool is_done() const { return executor_.is_done(); }

 private:
  void flush();

  protocol::Executor executor_;
  agent::DatagramSocket socket_;
  Timer deadline_;
};

}  // namespace tocsin::cli
