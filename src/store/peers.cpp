#include "store/peers.hpp"

#include <bit>

namespace tocsin::store {

Peers::Peers(NodeId self, const View& view, EventLoop& loop, AgentInterface& agent,
             BlockPool& blocks, Receiver receiver)
    : self_(self),
      view_(view),
      loop_(loop),
      agent_(agent),
      blocks_(blocks),
      receiver_(std::move(receiver)) {}

void Peers::send(NodeId to, PeerMessage message, Bytes payload) {
  if (to == self_) {
    to_self_.emplace_back(std::move(message), std::move(payload));
    if (!self_timer_.running()) self_timer_.start(Duration{});
  } else if (view_.is_live(to)) {
    if (std::holds_alternative<Report>(message) || std::holds_alternative<Watermarks>(message)) {
      outbound(to).withdraw([&](const PeerMessage& old) { return old.index() == message.index(); });
    }
    outbound(to).send(std::move(message), std::move(payload));
  }
}

void Peers::withdraw_obsolete(const Watermarks& watermarks) {
  const auto is_obsolete = [&](const PeerMessage& message) {
    if (const auto* chain = std::get_if<Chain>(&message)) {
      return chain->is_encoding && watermarks.is_obsolete(chain->layout);
    }
    const auto* manifest = std::get_if<Manifest>(&message);
    return manifest != nullptr && watermarks.is_obsolete(manifest->layout);
  };
  for (auto& [peer, stream] : outbound_) stream.withdraw(is_obsolete);
}

void Peers::adopt_connection(NodeId peer, Descriptor socket, bool dialled) {
  if (!view_.is_live(peer)) return;
  if (dialled) return outbound(peer).adopt(std::move(socket));
  InboundStream::Handlers handlers{std::bind_front(receiver_, peer),
                                   [this, peer] { log_corruption(peer); }};
  inbound_.try_emplace(peer, loop_, blocks_, std::move(handlers))
      .first->second.adopt(std::move(socket));
}

void Peers::on_eviction(NodeId node) {
  outbound_.erase(node);
  inbound_.erase(node);
}

OutboundStream& Peers::outbound(NodeId peer) {
  return outbound_.try_emplace(peer, loop_, agent_, blocks_, peer).first->second;
}

void Peers::deliver_to_self() {
  for (auto& [message, payload] : std::exchange(to_self_, {})) {
    receiver_(self_, std::move(message), std::move(payload));
  }
}

// Only the 1st, 2nd, 4th and so on, so that lasting corruption cannot fill the log.
void Peers::log_corruption(NodeId peer) {
  const std::uint64_t count = ++corrupted_frames_[peer];
  if (!std::has_single_bit(count)) return;
  agent_.log({.kind = "corruption",
              .cause = "a frame of a checkpoint failed its checksum, and is sent again",
              .details = {{"peer_node", static_cast<std::int64_t>(index_of(peer))},
                          {"transport", "tcp"}}});
}

}  // namespace tocsin::store
