#include "agent/network/lifelines.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>

#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

// Address translators forget a quiet connection after a few minutes, and would then drop its close.
constexpr int keepalive_seconds = 60;

bool same_host(Address one, const Address& other) {
  one.set_port(other.port());
  return one == other;
}

}  // namespace

Lifelines::Lifelines(const Context& context, Handlers handlers)
    : context_(context), handlers_(std::move(handlers)) {}

void Lifelines::follow_overlay() {
  // Neighbors stay neighbors for as long as both are in the job.
  std::erase_if(lines_, [this](const auto& line) { return context_.node.is_evicted(line.first); });
  const std::vector<NodeAddress>& nodes = context_.settings.nodes;
  for (const NodeId node : context_.node.neighbors()) {
    if (same_host(nodes[index_of(node)].address, nodes[index_of(context_.settings.self)].address)) {
      continue;
    }
    if (lines_.try_emplace(node).second) dial_if_lower(node);
  }
}

void Lifelines::adopt(NodeId node, Descriptor socket) {
  set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, keepalive_seconds);
  lines_[node] = {Watch(context_.loop, std::move(socket), EPOLLIN,
                        [this, node](std::uint32_t) { on_ready(node); }),
                  true};
}

bool Lifelines::holds(NodeId node) const { return lines_.contains(node) && lines_.at(node).holds; }

void Lifelines::on_ready(NodeId node) {
  Line& line = lines_.at(node);
  std::byte nothing{};
  const ssize_t result = ::recv(line.socket.get(), &nothing, 1, MSG_DONTWAIT);
  if (result > 0 || (result < 0 && errno == EAGAIN)) return;
  line.socket.reset();
  // A reset may be a firewall's answer to a keepalive, and says nothing.
  if (result < 0) return dial_if_lower(node);
  line.holds = false;
  handlers_.on_closed(node);
}

void Lifelines::dial_if_lower(NodeId node) const {
  if (context_.settings.self < node) handlers_.dial(node);
}

}  // namespace tocsin::agent
