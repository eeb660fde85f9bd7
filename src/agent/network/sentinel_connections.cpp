#include "agent/network/sentinel_connections.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>

#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

// A NAT forgets an idle connection after a few minutes, and would then drop its FIN.
constexpr int keepalive_seconds = 60;

}  // namespace

void SentinelConnections::follow_overlay() {
  // Neighbors stay neighbors for as long as both are in the job.
  std::erase_if(sentinels_,
                [this](const auto& sentinel) { return context_.node.is_evicted(sentinel.first); });
  for (const NodeId node : context_.node.neighbors()) {
    if (sentinels_.try_emplace(node).second) dial_if_lower(node);
  }
}

void SentinelConnections::adopt(NodeId node, Descriptor socket) {
  set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, keepalive_seconds);
  sentinels_[node] = {IoWatcher(context_.loop, std::move(socket), EPOLLIN,
                                [this, node](std::uint32_t) { on_ready(node); }),
                      State::open};
}

bool SentinelConnections::holds(NodeId node) const {
  return sentinels_.contains(node) && sentinels_.at(node).state == State::open;
}

bool SentinelConnections::was_closed_by(NodeId node) const {
  return sentinels_.contains(node) && sentinels_.at(node).state == State::closed;
}

void SentinelConnections::on_ready(NodeId node) {
  Sentinel& sentinel = sentinels_.at(node);
  std::byte nothing{};
  const ssize_t result = ::recv(sentinel.socket.get(), &nothing, 1, MSG_DONTWAIT);
  if (result > 0 || (result < 0 && errno == EAGAIN)) return;
  sentinel.socket.reset();
  // A reset proves nothing, because it may be a firewall's answer to a keepalive.
  if (result < 0) return dial_if_lower(node);
  sentinel.state = State::closed;
  prober_.probe(node);
}

void SentinelConnections::dial_if_lower(NodeId node) const {
  if (context_.settings.self < node) connections_.dial(node, SentinelLink{});
}

}  // namespace tocsin::agent
