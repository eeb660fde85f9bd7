// Output passes through several processes on its way to the user:
//
//   rank -> agent -> supervisor (of several nodes) -> launch proxy -> launcher
//
// A flush follows it, and is answered once all that came before has been written at the end of that
// way.
#pragma once

#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>
#include <utility>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/wire.hpp"

namespace tocsin::agent {

struct FlushRequest {
  bool is_durable = false;  // What went to a file must also survive a power cut.
  bool has_gap = false;     // The last flush of some node of the job is unconfirmed.
  // If the launcher does not answer, no checkpoint will stand on this flush, so no gap is noted.
  bool is_tentative = false;
  static auto fields(auto& self) {
    return std::tie(self.is_durable, self.has_gap, self.is_tentative);
  }
};

struct FlushReply {
  std::int32_t error = 0;  // Of the first write that ever failed.
  std::string target;      // Of that write, such as "standard output".
  // The launcher did not answer, so only it can tell whether all has arrived.
  bool is_unconfirmed = false;
  static auto fields(auto& self) { return std::tie(self.error, self.target, self.is_unconfirmed); }
};

// One end of the socket between two of those processes. Each request gets one reply, in order.
class FlushSocket {
 public:
  FlushSocket() = default;
  [[nodiscard]] static std::pair<FlushSocket, FlushSocket> make_pair() {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
    return {FlushSocket(ends[0]), FlushSocket(ends[1])};
  }

  explicit operator bool() const { return static_cast<bool>(socket_); }
  [[nodiscard]] int descriptor() const { return socket_.get(); }

  template <typename Message>
  void send(const Message& message) const {
    const Bytes bytes = wire::encode(message);
    ::send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  // Blocks. Empty if the other end has closed.
  template <typename Message>
  [[nodiscard]] std::optional<Message> receive() const {
    std::array<std::byte, 8192> bytes;
    ssize_t size = 0;
    while ((size = ::recv(descriptor(), bytes.data(), bytes.size(), 0)) < 0 && errno == EINTR) {
    }
    if (size <= 0) return std::nullopt;
    return wire::decode<Message>(ByteView(bytes).first(size));
  }

 private:
  explicit FlushSocket(int socket) : socket_(socket) {}

  Descriptor socket_;
};

}  // namespace tocsin::agent
