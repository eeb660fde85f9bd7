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

  // Two logical nodes on this host are linked through `own_address`, the one that it listens on.
  // Behind a NAT, a host may be unable to reach the address under which it is listed.
  Dialler(const AgentContext& context, const SocketAddress& own_address, Handshake& handshake,
          Handlers handlers);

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
    WaitRegistry::Registration wait;  // Only for this host. The path monitor reports the others.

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
  void check_own_host(Instant now, Destination& own);

  const AgentContext& context_;
  SocketAddress own_address_;
  Handshake& handshake_;
  std::size_t dials_max_;
  Handlers handlers_;
  std::map<NodeId, Destination> destinations_;
  Timer check_timer_;
};

}  // namespace tocsin::agent
