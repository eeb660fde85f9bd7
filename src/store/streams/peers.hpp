#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "protocol/checkpoints/view.hpp"
#include "store/streams/inbound_stream.hpp"
#include "store/streams/outbound_stream.hpp"

namespace tocsin::store {

// The streams of one channel between this checkpoint server and the others, each made on first use.
//
// Every node of a job may ask one server for the same shard. So the connections in each direction
// get only a share of the process's descriptors, and streams take turns at them.
class Peers {
 public:
  using Receiver = std::function<void(NodeId from, PeerMessage message, Bytes payload)>;

  Peers(NodeId self, ChannelId channel, const View& view, EventLoop& loop, AgentInterface& agent,
        BlockPool& blocks, Receiver receiver);

  // In each direction. The least is enough for the peers that every checkpoint needs.
  [[nodiscard]] static std::ptrdiff_t connections_max();

  // As Sender. A Report or Watermarks replaces the last one, if that is still waiting.
  void send(NodeId to, PeerMessage message, Payload payload);
  // Withdraws what is waiting to be sent for the encoding of obsolete layouts.
  void withdraw_obsolete(const Watermarks& watermarks);

  void adopt_connection(NodeId peer, Descriptor socket, bool dialled);
  void on_eviction(NodeId node);

 private:
  OutboundStream& outbound(NodeId peer);
  void give_turns();
  void close_surplus_inbound();
  void deliver_to_self();
  void log_corruption(NodeId peer);

  NodeId self_;
  ChannelId channel_;
  const View& view_;
  EventLoop& loop_;
  AgentInterface& agent_;
  BlockPool& blocks_;
  Receiver receiver_;
  std::map<NodeId, OutboundStream> outbound_;
  std::set<NodeId> active_;  // Of those. The others are suspended.
  std::deque<NodeId> awaiting_turn_;
  Timer turn_timer_{loop_, [this] { give_turns(); }};
  std::map<NodeId, InboundStream> inbound_;
  Timer surplus_timer_{loop_, [this] { close_surplus_inbound(); }};
  std::map<NodeId, std::uint64_t> corrupted_frames_;
  std::deque<std::pair<PeerMessage, Bytes>> to_self_;
  Timer self_timer_{loop_, [this] { deliver_to_self(); }};
};

}  // namespace tocsin::store
