#pragma once

#include <functional>

#include "base/event_loop.hpp"
#include "store/streams/frames.hpp"
#include "store/streams/messages.hpp"

namespace tocsin::store {

// Receives what one other checkpoint server's OutboundStream sends. A corrupted frame ends the
// connection, and the sender repeats the frame on the next.
class InboundStream {
 public:
  struct Handlers {
    std::function<void(PeerMessage message, Bytes payload)> on_message;
    std::function<void()> on_corruption;
  };

  // One acknowledgement covers the frames of up to `acknowledgement_delay`.
  InboundStream(EventLoop& loop, BlockPool& blocks, Handlers handlers,
                Duration acknowledgement_delay = {})
      : loop_(loop),
        blocks_(blocks),
        handlers_(std::move(handlers)),
        acknowledgement_delay_(acknowledgement_delay),
        decoder_(blocks) {}
  InboundStream(const InboundStream&) = delete;
  InboundStream& operator=(const InboundStream&) = delete;

  void adopt(Descriptor socket);
  // The sender dials again when it has more to send.
  void hang_up() { socket_.reset(); }

  [[nodiscard]] bool is_connected() const { return static_cast<bool>(socket_); }
  // When the present connection last brought a whole frame, or `max()` if it has not yet.
  [[nodiscard]] Instant last_frame_at() const { return socket_ ? last_frame_at_ : Instant::max(); }

 private:
  // These two return false if the connection is unusable.
  [[nodiscard]] bool receive();
  [[nodiscard]] bool decode(std::size_t size);
  void acknowledge();
  void deliver(FrameDecoder::Frame frame);

  EventLoop& loop_;
  BlockPool& blocks_;
  Handlers handlers_;
  Duration acknowledgement_delay_;
  Timer acknowledgement_timer_{loop_, [this] { acknowledge(); }};
  std::uint64_t frames_read_ = 0;           // What the next acknowledgement is to say.
  std::uint64_t bytes_unacknowledged_ = 0;  // In whole frames, on this connection.
  IoWatcher socket_;
  FrameDecoder decoder_;
  std::uint64_t frames_delivered_ = 0;
  Instant last_frame_at_;
};

}  // namespace tocsin::store
