#pragma once

#include <deque>
#include <functional>

#include "base/event_loop.hpp"
#include "base/stream_input.hpp"
#include "base/trickle_detector.hpp"
#include "store/interfaces.hpp"
#include "store/streams/frames.hpp"
#include "store/streams/messages.hpp"

namespace tocsin::store {

// Carries messages to one other checkpoint server's InboundStream, exactly once and in order,
// however often the connection breaks. Each side dials the connection on which it sends, so dials
// never cross. A new connection begins with the first frame that was not acknowledged.
//
// Only a window of frames is sent ahead of the acknowledgements. The rest wait, and can be
// withdrawn once they are of no more use, so a link that delivers nothing holds a bounded amount of
// memory.
class OutboundStream {
 public:
  static constexpr std::uint64_t window = 4 << 20;

  OutboundStream(EventLoop& loop, AgentInterface& agent, BlockPool& blocks, NodeId peer,
                 ChannelId channel = server_channel)
      : loop_(loop), agent_(agent), blocks_(blocks), peer_(peer), channel_(channel) {}
  OutboundStream(const OutboundStream&) = delete;
  OutboundStream& operator=(const OutboundStream&) = delete;

  void send(PeerMessage message, Payload payload = {});
  void withdraw(const std::function<bool(const PeerMessage&)>& is_useless);
  void adopt(Descriptor socket);
  // A suspended stream has no connection and dials none. It keeps what it is given.
  void suspend();
  void resume();

  [[nodiscard]] bool is_idle() const {
    return waiting_.empty() && unacknowledged_.empty() && !is_dialling_;
  }

  // In frames and payloads that are not acknowledged yet.
  [[nodiscard]] std::uint64_t bytes_held() const;

 private:
  struct Waiting {
    PeerMessage message;
    Payload payload;
  };
  // Offsets count the bytes of all frames so far.
  struct Frame {
    Bytes head;
    Payload payload;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  void set_background(bool is_background);
  void fill_window();
  void dial();
  void transmit();
  // Makes one system call, and returns its result.
  [[nodiscard]] ssize_t write_some() const;
  void copy_stored_blocks();
  void read_acknowledgements();
  void check_progress();
  [[nodiscard]] bool is_stalled();

  EventLoop& loop_;
  AgentInterface& agent_;
  BlockPool& blocks_;
  NodeId peer_;
  ChannelId channel_;

  IoWatcher socket_;
  bool is_dialling_ = false;
  bool is_suspended_ = false;
  bool is_background_ = true;
  std::deque<Waiting> waiting_;
  std::deque<Frame> unacknowledged_;
  Partial<Acknowledgement> acknowledgement_;
  std::uint64_t frames_acknowledged_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t written_ = 0;  // To this connection.
  std::uint64_t framed_ = 0;

  Timer transmit_timer_{loop_, [this] { resume(); }};
  Timer progress_timer_{loop_, [this] { check_progress(); }};
  // The most that the peer's kernel has acknowledged, on any connection.
  std::uint64_t delivered_ = 0;
  bool was_acknowledged_since_check_ = false;
  bool broke_since_check_ = false;
  TrickleDetector trickle_;
  Instant stalled_since_;
  int stalled_checks_ = 0;             // In a row.
  int stalled_checks_since_dial_ = 0;  // Of those, on this connection.
  int unanswered_checks_ = 0;          // In a row, with all bytes delivered and no acknowledgement.
};

}  // namespace tocsin::store
