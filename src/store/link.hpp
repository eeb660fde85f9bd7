#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "base/event_loop.hpp"
#include "store/frames.hpp"
#include "store/host.hpp"
#include "store/messages.hpp"

namespace tocsin::store {

// Carries messages to and from one other keeper, each once and in order, however often the
// connections break. Each side dials the connection on which it sends, so dials never cross. The
// receiver returns a byte for each frame, and the sender keeps the frame until then.
class Link : private FrameDecoder::Sink {
 public:
  // `payload` is a sealed file in memory; or nothing, if there was none or no memory for it.
  using Receiver = std::function<void(PeerMessage message, Descriptor payload)>;

  Link(EventLoop& loop, Host& host, NodeId peer, Receiver receiver);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  virtual ~Link() = default;

  void send(const PeerMessage& message, PartPointer payload = nullptr);
  void adopt(Descriptor socket, bool dialled);

 private:
  struct Frame {
    Bytes head;
    PartPointer payload;
    std::uint64_t size = 0;  // Of both.
  };

  void dial();
  void transmit();
  void read_acknowledgements();

  void receive();
  void on_payload(ByteView piece) override;
  void on_frame(std::uint64_t number, ByteView message) override;

  EventLoop& loop_;
  Host& host_;
  NodeId peer_;
  Receiver receiver_;

  Watch outbound_;
  bool dialling_ = false;
  std::deque<Frame> unacknowledged_;
  std::size_t frames_written_ = 0;   // Of those, on this connection.
  std::uint64_t bytes_written_ = 0;  // Of the next one.
  std::uint64_t last_sent_ = 0;

  Watch inbound_;
  FrameDecoder decoder_;
  Descriptor payload_;
  bool payload_dropped_ = false;
  std::size_t acknowledgements_owed_ = 0;
  std::uint64_t last_received_ = 0;
};

}  // namespace tocsin::store
