// The handshake on a TCP connection between two agents: a request, a reply and, if that accepts, a
// confirmation. Each is of a fixed size and authenticated with the job's key. Later bytes belong to
// whoever is given the socket.
//
// The dialling node numbers its requests, and the accepting node takes each number only once. The
// other two frames repeat the number, so they match only one request. A request that was recorded
// and never arrived can still be replayed. But its sender then gets no reply, and so never seals
// the confirmation. The dialling end need not wait a round trip: its data follows that frame at
// once.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/links/authenticator.hpp"
#include "protocol/links/replay_window.hpp"

namespace tocsin::agent {

struct ProcessLink {
  ProcessId from;
  ProcessId to;
  std::uint32_t number = 0;  // Chosen by the transport, to tell one pair's links apart.

  static auto fields(auto& self) { return std::tie(self.from, self.to, self.number); }
};
struct CheckpointServerLink {
  std::uint8_t channel = 0;  // A store::ChannelId.
  static auto fields(auto& self) { return std::tie(self.channel); }
};
struct SentinelLink {};
struct TcpTest {};
using ConnectionPurpose = std::variant<ProcessLink, CheckpointServerLink, SentinelLink, TcpTest>;

struct ConnectRequest {
  NodeId from{};
  NodeId to{};
  std::uint64_t serial = 0;
  ConnectionPurpose purpose;

  static auto fields(auto& self) { return std::tie(self.from, self.to, self.serial, self.purpose); }
};

enum class ConnectReply : std::uint8_t {
  accepted,
  gone,   // One of the two processes has ended. Do not retry.
  later,  // The node has not yet seen a restart, or the process's channel is congested.
};

class Handshake {
 public:
  static constexpr std::size_t frame_size = 64;

  Handshake(ByteView secret, JobId job, NodeId self, std::size_t node_count);
  // For when nodes have joined.
  void set_seat_count(std::size_t count) { peers_.resize(count); }

  [[nodiscard]] ConnectRequest next_request(NodeId to, const ConnectionPurpose& purpose);
  // Seals the request itself or, given `reply`, the reply to it.
  [[nodiscard]] Bytes seal(const ConnectRequest& request,
                           std::optional<ConnectReply> reply = {}) const;

  [[nodiscard]] Bytes seal_confirmation(const ConnectRequest& request) const;

  // Empty unless the frame is an authentic request to this node that has not been seen before.
  [[nodiscard]] std::optional<ConnectRequest> open_request(ByteView frame);
  // Empty unless the frame is the authentic reply to `request`.
  [[nodiscard]] std::optional<ConnectReply> open_reply(const ConnectRequest& request,
                                                       ByteView frame) const;
  [[nodiscard]] bool confirms(const ConnectRequest& request, ByteView frame) const;

 private:
  struct Peer {
    std::uint64_t last_sent = 0;
    protocol::ReplayWindow<256> seen;  // An older request is refused, and its sender retries.
  };

  protocol::Authenticator authenticator_;
  NodeId self_;
  std::vector<Peer> peers_;
};

// Collects one frame from a nonblocking socket, and not a byte more.
class HandshakeReader {
 public:
  enum class Progress : std::uint8_t { incomplete, complete, broken };

  [[nodiscard]] Progress read(int socket);
  [[nodiscard]] ByteView frame() const { return frame_; }

 private:
  std::array<std::byte, Handshake::frame_size> frame_{};
  std::size_t filled_ = 0;
};

// A new socket has room for a frame, so this fails only if the connection is broken.
[[nodiscard]] bool write_frame(int socket, ByteView frame);

}  // namespace tocsin::agent
