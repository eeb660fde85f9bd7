#include "agent/network/prober.hpp"

namespace tocsin::agent {
namespace {

using protocol::ProbeResult;

constexpr Duration probe_timeout = 1s;

}  // namespace

Prober::Prober(EventLoop& loop, std::span<const NodeAddress> nodes, Handler handler)
    : loop_(loop), nodes_(nodes), handler_(std::move(handler)) {}

void Prober::probe(NodeId node) { probes_.try_emplace(node, *this, node); }

Prober::Probe::Probe(Prober& owner, NodeId node)
    : connector(owner.loop_, owner.nodes_[index_of(node)].address,
                [&owner, node](Descriptor socket) {
                  const bool accepted = static_cast<bool>(socket);
                  if (accepted) abandon(std::move(socket));
                  owner.finish(node, accepted ? ProbeResult::accepted : ProbeResult::refused);
                }),
      timeout(owner.loop_, [&owner, node] { owner.finish(node, ProbeResult::silent); }) {
  timeout.start(probe_timeout);
}

void Prober::finish(NodeId node, ProbeResult result) {
  probes_.erase(node);
  handler_(node, result);
}

}  // namespace tocsin::agent
