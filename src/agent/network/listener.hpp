#pragma once

#include <functional>
#include <list>

#include "agent/network/handshake.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Accepts connections on the node's only TCP port. Unauthenticated connections are limited in
// number, and are closed after a few seconds.
class Listener {
 public:
  struct Handlers {
    // Returns nothing to close the connection with no reply, as for an evicted node.
    std::function<std::optional<ConnectReply>(const ConnectRequest& request)> admit;
    std::function<void(const ConnectRequest& request, Descriptor socket)> on_accepted;
    // Called if the first frame is not a valid request from a node.
    std::function<void(ByteView frame, Descriptor socket)> on_unknown_frame;
  };

  Listener(EventLoop& loop, Descriptor socket, Handshake& handshake, Handlers handlers);

  // Hands over each connection whose confirmation has arrived, without waiting for the event loop.
  void read_confirmations();

 private:
  struct UnauthenticatedConnection {
    IoWatcher socket;
    HandshakeReader reader;
    Instant deadline;
  };

  // Its request has been accepted.
  struct UnconfirmedConnection {
    ConnectRequest request;
    IoWatcher socket;
    HandshakeReader reader;
    Instant deadline;
  };

  void accept_some();
  void read_from(std::list<UnauthenticatedConnection>::iterator connection);
  void answer(ByteView frame, Descriptor socket);
  void read_confirmation(std::list<UnconfirmedConnection>::iterator connection);
  void expire();

  EventLoop& loop_;
  Handshake& handshake_;
  Handlers handlers_;
  IoWatcher socket_;
  std::list<UnauthenticatedConnection> unauthenticated_;  // Oldest first.
  std::list<UnconfirmedConnection> unconfirmed_;          // Likewise.
  Timer expiry_;
  Timer resume_;
};

}  // namespace tocsin::agent
