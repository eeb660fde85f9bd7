#include "agent/network/connector.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cerrno>

#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration retry_delay_first = 20ms;
constexpr Duration retry_delay_max = 500ms;
constexpr std::size_t attempts_max = 4;

void keep_network_errors(int socket, const SocketAddress& address, int on) {
  const bool is_v6 = address.storage.ss_family == AF_INET6;
  set_option(socket, is_v6 ? IPPROTO_IPV6 : IPPROTO_IP, is_v6 ? IPV6_RECVERR : IP_RECVERR, on);
}

// A kernel with no listener answers with a reset. A firewall's ICMP "port unreachable" gives the
// same errno but says nothing about the node. Only the latter leaves an entry in the error queue.
bool has_network_error(int socket) {
  msghdr header{};
  return ::recvmsg(socket, &header, MSG_ERRQUEUE) >= 0;
}

}  // namespace

Connector::Connector(EventLoop& loop, const SocketAddress& address, Handler handler,
                     Congestion congestion)
    : loop_(loop),
      address_(address),
      handler_(std::move(handler)),
      congestion_(std::move(congestion)),
      retry_delay_(retry_delay_first),
      next_attempt_(loop, [this] { start_attempt(); }) {
  start_attempt();
}

void Connector::start_attempt() {
  next_attempt_.start(retry_delay_ + (congestion_ ? 2 * congestion_() : 0s));
  retry_delay_ = std::min(retry_delay_ * 2, retry_delay_max);
  if (attempts_.size() == attempts_max) attempts_.pop_front();

  Descriptor socket(
      ::socket(address_.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return;
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  keep_network_errors(socket.get(), address_, 1);
  if (::connect(socket.get(), address_.get(), address_.length) < 0 && errno != EINPROGRESS) return;

  const auto attempt = attempts_.emplace(attempts_.end());
  *attempt = IoWatcher(loop_, std::move(socket), EPOLLOUT,
                       [this, attempt](std::uint32_t) { on_ready(attempt); });
}

void Connector::on_ready(std::list<IoWatcher>::iterator attempt) {
  Descriptor socket = attempt->release();
  attempts_.erase(attempt);
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0 && (error != ECONNREFUSED || has_network_error(socket.get()))) return;
  keep_network_errors(socket.get(), address_, 0);

  attempts_.clear();
  next_attempt_.stop();
  const Handler handler = std::move(handler_);
  handler(error == 0 ? std::move(socket) : Descriptor());
}

void abandon(Descriptor socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

}  // namespace tocsin::agent
