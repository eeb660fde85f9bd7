#pragma once

#include <functional>

#include "base/event_loop.hpp"
#include "store/frames.hpp"
#include "store/messages.hpp"

namespace tocsin::store {

// Receives what one other checkpoint server's OutboundStream sends. A corrupted frame ends the
// connection, and the sender repeats the frame on the next.
class InboundStream {
 public:
  struct Handlers {
    std::function<void(PeerMessage message, Bytes payload)> on_message;
    std::function<void()> on_corruption;
  };

  InboundStream(EventLoop& loop, BlockPool& blocks, Handlers handlers)
      : loop_(loop), blocks_(blocks), handlers_(std::move(handlers)), decoder_(blocks) {}
  InboundStream(const InboundStream&) = delete;
  InboundStream& operator=(const InboundStream&) = delete;

  void adopt(Descriptor socket);
  // The sender dials again when it has more to send.
  void hang_up() { socket_.reset(); }

  [[nodiscard]] bool is_connected() const { return static_cast<bool>(socket_); }
  // When the present connection last brought a whole frame, or `max()` if it has not yet.
  [[nodiscard]] Instant last_frame_at() const { return socket_ ? last_frame_at_ : Instant::max(); }

 private:
  // Returns false if the connection is unusable.
  [[nodiscard]] bool receive();
  void deliver(FrameDecoder::Frame frame);

  EventLoop& loop_;
  BlockPool& blocks_;
  Handlers handlers_;
  IoWatcher socket_;
  FrameDecoder decoder_;
  std::uint64_t frames_delivered_ = 0;
  Instant last_frame_at_;
};

}  // namespace tocsin::store
