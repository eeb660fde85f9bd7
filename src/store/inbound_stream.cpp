#include "store/inbound_stream.hpp"

#include <sys/socket.h>

#include <cerrno>

#include "base/socket_option.hpp"

namespace tocsin::store {
namespace {

// After this much the other sockets get their turn, and the frames are acknowledged.
constexpr std::size_t bytes_per_turn = 512 << 10;

}  // namespace

void InboundStream::adopt(Descriptor socket) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  shorten_retransmission_timeout(socket.get());
  decoder_ = FrameDecoder(blocks_);
  last_frame_at_ = Instant::max();
  socket_ = IoWatcher(loop_, std::move(socket), EPOLLIN, [this](std::uint32_t) {
    if (!receive()) socket_.reset();
  });
}

bool InboundStream::receive() {
  std::uint64_t frames_read = 0;
  bool is_usable = true;
  for (std::size_t total = 0; is_usable && total < bytes_per_turn;) {
    const std::span space = decoder_.space();
    const ssize_t size = ::recv(socket_.get(), space.data(), space.size(), 0);
    if (size <= 0) {
      is_usable = size < 0 && (errno == EAGAIN || errno == EINTR);
      break;
    }
    total += size;
    if (auto frame = decoder_.fill(size)) {
      if (frame->number > frames_delivered_) return false;
      frames_read = frame->number + 1;
      deliver(std::move(*frame));
    } else if (decoder_.is_corrupt()) {
      handlers_.on_corruption();
      is_usable = false;
    }
  }
  if (frames_read == 0) return is_usable;
  last_frame_at_ = Clock::now();
  // If the socket is full of acknowledgements that the sender has not read, make the sender redial.
  const Acknowledgement acknowledgement = Acknowledgement::of(frames_read);
  return ::send(socket_.get(), &acknowledgement, sizeof acknowledgement, MSG_NOSIGNAL) ==
             ssize_t{sizeof acknowledgement} &&
         is_usable;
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
