#include "agent/network/listener.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cerrno>

#include "agent/limits.hpp"
#include "agent/network/connector.hpp"
#include "base/error.hpp"
#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t unauthenticated_max = 128;
constexpr Duration authentication_timeout = 5s;
// The other end has begun to use the connection, so it is not given up for a pause or a long queue.
constexpr Duration confirmation_timeout = 30s;
constexpr int accepts_per_turn = 32;
constexpr int backlog = 1 << 16;  // The kernel lowers it to what it allows.

}  // namespace

Listener::Listener(EventLoop& loop, Descriptor socket, Handshake& handshake, Handlers handlers)
    : loop_(loop),
      handshake_(handshake),
      handlers_(std::move(handlers)),
      expiry_(loop, [this] { expire(); }),
      resume_(loop, [this] { socket_.set_events(EPOLLIN); }) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // The kernel holds a connection back until it has data. So a request is normally read as soon as
  // it is accepted, before idle connections can displace it, and probes do not wake the agent.
  set_option(socket.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, authentication_timeout / 1s);
  checked(::fcntl(socket.get(), F_SETFL, O_NONBLOCK), "listen for other nodes");
  checked(::listen(socket.get(), backlog), "listen for other nodes");
  socket_ = IoWatcher(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { accept_some(); });
}

void Listener::accept_some() {
  for (int i = 0; i < accepts_per_turn; ++i) {
    Descriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      // Out of descriptors or memory. The socket stays readable, so pause to avoid spinning.
      socket_.set_events(0);
      resume_.start(10ms);
      return;
    }

    HandshakeReader reader;
    const HandshakeReader::Progress progress = reader.read(socket.get());
    if (progress == HandshakeReader::Progress::complete) {
      answer(reader.frame(), std::move(socket));
    } else if (progress == HandshakeReader::Progress::incomplete) {
      if (unauthenticated_.size() == unauthenticated_max) {
        abandon(unauthenticated_.front().socket.release());
        unauthenticated_.pop_front();
      }
      const auto connection = unauthenticated_.insert(
          unauthenticated_.end(),
          {.reader = reader, .deadline = Clock::now() + authentication_timeout});
      connection->socket = IoWatcher(loop_, std::move(socket), EPOLLIN,
                                     [this, connection](std::uint32_t) { read_from(connection); });
      expire();
    }
  }
}

void Listener::read_from(std::list<UnauthenticatedConnection>::iterator connection) {
  const HandshakeReader::Progress progress = connection->reader.read(connection->socket.get());
  if (progress == HandshakeReader::Progress::incomplete) return;
  if (progress == HandshakeReader::Progress::complete) {
    answer(connection->reader.frame(), connection->socket.release());
  }
  unauthenticated_.erase(connection);
}

void Listener::answer(ByteView frame, Descriptor socket) {
  const std::optional<ConnectRequest> request = handshake_.open_request(frame);
  if (!request) return handlers_.on_unknown_frame(frame, std::move(socket));
  std::optional<ConnectReply> answer = handlers_.admit(*request);
  if (!answer) return abandon(std::move(socket));
  if (*answer == ConnectReply::accepted && unconfirmed_.size() >= descriptor_limit() / 8)
    answer = ConnectReply::later;
  if (!write_frame(socket.get(), handshake_.seal(*request, *answer)) ||
      *answer != ConnectReply::accepted)
    return;
  const auto connection = unconfirmed_.insert(
      unconfirmed_.end(), {.request = *request, .deadline = Clock::now() + confirmation_timeout});
  connection->socket =
      IoWatcher(loop_, std::move(socket), EPOLLIN,
                [this, connection](std::uint32_t) { read_confirmation(connection); });
  expire();
}

void Listener::read_confirmation(std::list<UnconfirmedConnection>::iterator connection) {
  const HandshakeReader::Progress progress = connection->reader.read(connection->socket.get());
  if (progress == HandshakeReader::Progress::incomplete) return;
  const ConnectRequest request = connection->request;
  const bool is_confirmed = progress == HandshakeReader::Progress::complete &&
                            handshake_.confirms(request, connection->reader.frame());
  Descriptor socket = connection->socket.release();
  unconfirmed_.erase(connection);
  // Its node may have been evicted since the reply.
  if (!is_confirmed || !handlers_.admit(request)) return abandon(std::move(socket));
  handlers_.on_accepted(request, std::move(socket));
}

void Listener::read_confirmations() {
  for (auto next = unconfirmed_.begin(); next != unconfirmed_.end();) read_confirmation(next++);
}

void Listener::expire() {
  const Instant now = Clock::now();
  const auto drop_overdue = [now](auto& connections) {
    for (; !connections.empty() && connections.front().deadline <= now; connections.pop_front()) {
      abandon(connections.front().socket.release());
    }
    return connections.empty() ? Instant::max() : connections.front().deadline;
  };
  const Instant next = std::min(drop_overdue(unauthenticated_), drop_overdue(unconfirmed_));
  if (next != Instant::max()) expiry_.start(next);
}

}  // namespace tocsin::agent
