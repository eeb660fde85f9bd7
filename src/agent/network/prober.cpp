#include "agent/network/prober.hpp"

namespace tocsin::agent {
namespace {

using protocol::ProbeResult;

constexpr Duration probe_timeout = 1s;

}  // namespace

void Prober::probe(NodeId node) { probes_.try_emplace(node, *this, node); }

Prober::Probe::Probe(Prober& owner, NodeId node)
    : connector(
          owner.context_.loop, owner.context_.settings.nodes[index_of(node)].address,
          [&owner, node](Descriptor socket) {
            const bool accepted = static_cast<bool>(socket);
            if (accepted) abandon(std::move(socket));
            owner.finish(node, accepted ? ProbeResult::accepted : ProbeResult::refused);
          },
          [&owner, node] { return owner.context_.node.congestion(node); }),
      timeout(owner.context_.loop, [&owner, node] { owner.finish(node, ProbeResult::silent); }) {
  timeout.start(probe_timeout);
}

void Prober::finish(NodeId node, ProbeResult result) {
  probes_.erase(node);
  handler_(node, result);
}

}  // namespace tocsin::agent
