#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>

#include "agent/context.hpp"
#include "agent/network/connector.hpp"
#include "agent/network/handshake.hpp"

namespace tocsin::agent {

// Opens authenticated connections to other nodes, and keeps trying for as long as they are wanted.
class Dialler {
 public:
  struct Handlers {
    // Whether this end still wants the connection, and can take it now.
    std::function<ConnectReply(NodeId node, const ConnectionPurpose& purpose)> admit;
    std::function<void(const ConnectRequest& request, Descriptor socket)> on_connected;
  };

  Dialler(const AgentContext& context, Handshake& handshake, Handlers handlers);

  void dial(NodeId node, const ConnectionPurpose& purpose);
  // Gives up every dial to that node.
  void forget(NodeId node);

 private:
  struct PendingDial {
    PendingDial(Dialler& owner, NodeId to, const ConnectionPurpose& purpose);

    [[nodiscard]] const ConnectionPurpose& purpose() const { return request.purpose; }

    ConnectRequest request;
    std::optional<Connector> connector;
    IoWatcher socket;
    HandshakeReader reader;
    Duration backoff;
    Timer retry;
  };
  // Exists while a dial to the node is active or waiting.
  struct Destination {
    std::list<PendingDial> active;
    std::deque<ConnectionPurpose> waiting;
    Instant unanswered_since;

    // Whether a rank or the checkpoint server is waiting for one of these dials.
    [[nodiscard]] bool has_awaited_dial() const;
  };

  [[nodiscard]] bool is_wanted(NodeId node, const ConnectionPurpose& purpose) const;
  void start_waiting();
  void connect(PendingDial& dial);
  void await_answer(PendingDial& dial) const;
  void send_request(PendingDial& dial, Descriptor socket);
  void read_reply(PendingDial& dial);
  void retry_soon(PendingDial& dial);
  void finish(PendingDial& dial);
  void check_destinations();

  const AgentContext& context_;
  Handshake& handshake_;
  std::size_t dials_max_;
  Handlers handlers_;
  std::map<NodeId, Destination> destinations_;
  Timer check_timer_;
};

}  // namespace tocsin::agent
