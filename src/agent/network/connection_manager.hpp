#pragma once

#include <functional>

#include "agent/context.hpp"
#include "agent/network/dialler.hpp"
#include "agent/network/listener.hpp"

namespace tocsin::agent {

// Opens and accepts this node's TCP connections. It also fences: no connection is made to or from
// an evicted node or a dead process.
class ConnectionManager {
 public:
  struct Handlers {
    // Whether a process of this node can take a link.
    std::function<ConnectReply(ProcessId local, std::uint32_t dial_number)> admit;
    // Called twice for a connection between two logical nodes on this host: once for each end.
    std::function<void(bool dialled_here, const ConnectRequest& request, Descriptor socket)>
        on_connected;
    std::function<void(ByteView frame, Descriptor socket)> on_unknown_frame;
  };

  ConnectionManager(const AgentContext& context, Descriptor socket, Handlers handlers);

  void dial(NodeId node, const ConnectionPurpose& purpose) { dialler_.dial(node, purpose); }
  // Call it before ranks are told of a death. The dead may have left a message on a new connection.
  void hand_over_arrivals() { listener_.read_confirmations(); }
  void set_seat_count(std::size_t count) { handshake_.set_seat_count(count); }
  void on_eviction(NodeId node) { dialler_.forget(node); }

 private:
  [[nodiscard]] ConnectReply admit_outgoing(NodeId node, const ConnectionPurpose& purpose) const;
  [[nodiscard]] std::optional<ConnectReply> admit_incoming(const ConnectRequest& request) const;

  const AgentContext& context_;
  Handlers handlers_;
  Handshake handshake_;
  Dialler dialler_;
  Listener listener_;
};

}  // namespace tocsin::agent
