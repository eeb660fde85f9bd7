#include "store/streams/inbound_stream.hpp"

#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/copy_bytes.hpp"
#include "base/socket_option.hpp"
#include "store/streams/outbound_stream.hpp"

namespace tocsin::store {
namespace {

// After this much the other sockets get their turn.
constexpr std::size_t bytes_per_turn = 512 << 10;
constexpr std::uint64_t unacknowledged_max = OutboundStream::window / 4;
// Each read also takes this much of what follows, so that headers and messages need no call of
// their own.
constexpr std::size_t read_ahead_size = 1024;

}  // namespace

void InboundStream::adopt(Descriptor socket) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  shorten_retransmission_timeout(socket.get());
  decoder_ = FrameDecoder(blocks_);
  last_frame_at_ = Instant::max();
  bytes_unacknowledged_ = 0;
  socket_ = IoWatcher(loop_, std::move(socket), EPOLLIN, [this](std::uint32_t) {
    const bool is_usable = receive();
    if (!is_usable || bytes_unacknowledged_ >= unacknowledged_max ||
        acknowledgement_delay_ == Duration{}) {
      acknowledge();
    } else if (!acknowledgement_timer_.running()) {
      acknowledgement_timer_.start(acknowledgement_delay_);
    }
    if (!is_usable) socket_.reset();
  });
}

bool InboundStream::receive() {
  std::array<std::byte, read_ahead_size> ahead;
  for (std::size_t total = 0; total < bytes_per_turn;) {
    const std::span space = decoder_.space();
    std::array parts{iovec{space.data(), space.size()}, iovec{ahead.data(), ahead.size()}};
    msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t result = ::recvmsg(socket_.get(), &message, 0);
    if (result <= 0) return result < 0 && (errno == EAGAIN || errno == EINTR);
    const auto size = static_cast<std::size_t>(result);
    const std::size_t in_place = std::min(size, space.size());
    if (!decode(in_place)) return false;
    for (ByteView rest = ByteView(ahead).first(size - in_place); !rest.empty();) {
      const ByteView piece = take_front(rest, decoder_.space().size());
      copy_bytes(piece, decoder_.space().data());
      if (!decode(piece.size())) return false;
    }
    // The socket was empty. Within a frame, the read may have made room for the rest.
    if (size < space.size() + ahead.size() && decoder_.is_between_frames()) break;
    total += size;
  }
  return true;
}

bool InboundStream::decode(std::size_t size) {
  if (auto frame = decoder_.fill(size)) {
    if (frame->number > frames_delivered_) return false;
    frames_read_ = frame->number + 1;
    bytes_unacknowledged_ += sizeof(FrameHeader) + frame->message.size() + frame->payload.size();
    last_frame_at_ = Clock::now();
    deliver(std::move(*frame));
  } else if (decoder_.is_corrupt()) {
    handlers_.on_corruption();
  }
  return !decoder_.is_corrupt();
}

void InboundStream::acknowledge() {
  acknowledgement_timer_.stop();
  if (std::exchange(bytes_unacknowledged_, 0) == 0 || !socket_) return;
  // If the socket is full of acknowledgements that the sender has not read, make the sender redial.
  const Acknowledgement acknowledgement = Acknowledgement::of(frames_read_);
  if (::send(socket_.get(), &acknowledgement, sizeof acknowledgement, MSG_NOSIGNAL) !=
      ssize_t{sizeof acknowledgement})
    socket_.reset();
}

// What arrived on an earlier connection is sent again if its acknowledgement was lost.
void InboundStream::deliver(FrameDecoder::Frame frame) {
  if (frame.number < frames_delivered_) return blocks_.give_back(std::move(frame.payload));
  ++frames_delivered_;
  if (auto message = wire::decode<PeerMessage>(frame.message)) {
    handlers_.on_message(std::move(*message), std::move(frame.payload));
  }
}

}  // namespace tocsin::store
