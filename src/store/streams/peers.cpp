#include "store/streams/peers.hpp"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/overloaded.hpp"

namespace tocsin::store {
namespace {

constexpr Duration turn_interval = 2ms;
constexpr Duration surplus_interval = 10ms;
constexpr Duration acknowledgement_delay = 40ms;

// Empty for a message that is no part of an encoding.
DecisionId layout_encoded_by(const PeerMessage& message) {
  const Overloaded visitor{
      [](const Chain& chain) { return chain.is_encoding ? chain.layout : DecisionId{}; },
      [](const Gather& order) { return order.chain.layout; },
      [](const LaneRequest& request) { return request.layout; },
      [](const LaneBlock& answer) { return answer.layout; },
      [](const ColumnReady& column) { return column.manifest.layout; },
      [](const PartnerReady& notice) { return notice.layout; },
      [](const auto&) { return DecisionId{}; }};
  return std::visit(visitor, message);
}

}  // namespace

std::ptrdiff_t Peers::connections_max() { return std::max(::sysconf(_SC_OPEN_MAX) / 8, 16L); }

Peers::Peers(NodeId self, ChannelId channel, const View& view, EventLoop& loop,
             AgentInterface& agent, BlockPool& blocks, Receiver receiver)
    : self_(self),
      channel_(channel),
      view_(view),
      loop_(loop),
      agent_(agent),
      blocks_(blocks),
      receiver_(std::move(receiver)) {}

void Peers::send(NodeId to, PeerMessage message, Payload payload) {
  if (to == self_) {
    to_self_.emplace_back(std::move(message), std::move(make_own_copy(payload)));
    if (!self_timer_.running()) self_timer_.start(Duration{});
  } else if (view_.is_live(to)) {
    if (std::holds_alternative<Report>(message) || std::holds_alternative<Watermarks>(message)) {
      outbound(to).withdraw([&](const PeerMessage& old) { return old.index() == message.index(); });
    }
    if (!active_.contains(to) && std::ranges::count(awaiting_turn_, to) == 0) {
      outbound(to).suspend();
      awaiting_turn_.push_back(to);
    }
    outbound(to).send(std::move(message), std::move(payload));
    if (!turn_timer_.running()) give_turns();
  }
}

void Peers::give_turns() {
  for (; !awaiting_turn_.empty(); awaiting_turn_.pop_front()) {
    if (std::ssize(active_) >= connections_max()) {
      const auto idle =
          std::ranges::find_if(active_, [this](NodeId peer) { return outbound(peer).is_idle(); });
      if (idle == active_.end()) return turn_timer_.start(turn_interval);
      outbound(*idle).suspend();
      active_.erase(idle);
    }
    active_.insert(awaiting_turn_.front());
    outbound(awaiting_turn_.front()).resume();
  }
}

// Each connection is kept for one frame at least, so every stream advances.
void Peers::close_surplus_inbound() {
  const auto streams = inbound_ | std::views::values;
  auto count = std::ranges::count_if(streams, &InboundStream::is_connected);
  for (; count > connections_max(); --count) {
    InboundStream& quietest = *std::ranges::min_element(streams, {}, &InboundStream::last_frame_at);
    if (quietest.last_frame_at() == Instant::max()) return surplus_timer_.start(surplus_interval);
    quietest.hang_up();
  }
}

void Peers::withdraw_obsolete(const Watermarks& watermarks) {
  const auto is_obsolete = [&](const PeerMessage& message) {
    const DecisionId layout = layout_encoded_by(message);
    return layout && watermarks.is_obsolete(layout);
  };
  for (auto& [peer, stream] : outbound_) stream.withdraw(is_obsolete);
}

void Peers::adopt_connection(NodeId peer, Descriptor socket, bool dialled) {
  if (!view_.is_live(peer)) return;
  if (dialled) return outbound(peer).adopt(std::move(socket));
  const auto on_message = [this, peer](PeerMessage message, Bytes payload) {
    agent_.on_bytes_moved(payload.size());
    receiver_(peer, std::move(message), std::move(payload));
  };
  InboundStream::Handlers handlers{on_message, [this, peer] { log_corruption(peer); }};
  // A stream that takes turns cannot give its own up until all is acknowledged.
  const bool may_take_turns =
      channel_ == server_channel || std::cmp_less(connections_max(), 2 * wide_group_size_min);
  inbound_
      .try_emplace(peer, loop_, blocks_, std::move(handlers),
                   may_take_turns ? Duration{} : acknowledgement_delay)
      .first->second.adopt(std::move(socket));
  close_surplus_inbound();
}

void Peers::on_eviction(NodeId node) {
  outbound_.erase(node);
  active_.erase(node);
  std::erase(awaiting_turn_, node);
  inbound_.erase(node);
}

OutboundStream& Peers::outbound(NodeId peer) {
  return outbound_.try_emplace(peer, loop_, agent_, blocks_, peer, channel_).first->second;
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
