#include "agent/network/handshake.hpp"

#include <sys/socket.h>

#include <cerrno>
#include <string>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t content_size = Handshake::frame_size - protocol::Authenticator::tag_size;

struct Content {
  ConnectRequest request;
  std::optional<ConnectReply> reply;
  bool is_confirmation = false;

  [[nodiscard]] bool is_about(const ConnectRequest& other) const {
    return request.from == other.from && request.to == other.to && request.serial == other.serial;
  }
  static auto fields(auto& self) {
    return std::tie(self.request, self.reply, self.is_confirmation);
  }
};

// A different key from that of datagrams, so that neither kind of message can pass for the other.
Bytes stream_secret(ByteView secret) {
  Bytes labelled = wire::encode(std::string("tocsin streams 1"));
  labelled.insert(labelled.end(), secret.begin(), secret.end());
  return labelled;
}

Bytes seal_content(const protocol::Authenticator& authenticator, const Content& content) {
  Bytes frame = wire::encode(content);
  TOCSIN_ASSERT(frame.size() <= content_size);
  frame.resize(content_size);
  authenticator.seal(frame);
  return frame;
}

std::optional<Content> open_content(const protocol::Authenticator& authenticator, ByteView frame) {
  const std::optional<ByteView> bytes = authenticator.open(frame);
  Content content;
  if (!bytes || !wire::Reader(*bytes).get(content)) return std::nullopt;
  return content;
}

}  // namespace

Handshake::Handshake(ByteView secret, JobId job, NodeId self, std::size_t node_count)
    : authenticator_(stream_secret(secret), job), self_(self), peers_(node_count) {}

ConnectRequest Handshake::next_request(NodeId to, const ConnectionPurpose& purpose) {
  return {self_, to, ++peers_[index_of(to)].last_sent, purpose};
}

Bytes Handshake::seal(const ConnectRequest& request, std::optional<ConnectReply> reply) const {
  return seal_content(authenticator_, {request, reply});
}

Bytes Handshake::seal_confirmation(const ConnectRequest& request) const {
  return seal_content(authenticator_, {.request = request, .is_confirmation = true});
}

std::optional<ConnectRequest> Handshake::open_request(ByteView frame) {
  const std::optional<Content> content = open_content(authenticator_, frame);
  if (!content || content->reply || content->is_confirmation) return std::nullopt;
  const ConnectRequest& request = content->request;
  if (request.to != self_ || index_of(request.from) >= peers_.size()) return std::nullopt;
  if (!peers_[index_of(request.from)].seen.admit(request.serial)) return std::nullopt;
  return request;
}

std::optional<ConnectReply> Handshake::open_reply(const ConnectRequest& request,
                                                  ByteView frame) const {
  const std::optional<Content> content = open_content(authenticator_, frame);
  return content && content->is_about(request) ? content->reply : std::nullopt;
}

bool Handshake::confirms(const ConnectRequest& request, ByteView frame) const {
  const std::optional<Content> content = open_content(authenticator_, frame);
  return content && content->is_about(request) && content->is_confirmation;
}

HandshakeReader::Progress HandshakeReader::read(int socket) {
  const ssize_t count = ::recv(socket, frame_.data() + filled_, frame_.size() - filled_, 0);
  if (count < 0 && errno == EAGAIN) return Progress::incomplete;
  if (count <= 0) return Progress::broken;
  filled_ += count;
  return filled_ == frame_.size() ? Progress::complete : Progress::incomplete;
}

bool write_frame(int socket, ByteView frame) {
  return ::send(socket, frame.data(), frame.size(), MSG_NOSIGNAL) == std::ssize(frame);
}

}  // namespace tocsin::agent
