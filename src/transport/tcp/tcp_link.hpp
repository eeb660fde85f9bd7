#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/intrusive_list.hpp"
#include "base/trickle_detector.hpp"
#include "transport/link.hpp"
#include "transport/tcp/poller.hpp"
#include "transport/tcp/record_reader.hpp"
#include "transport/tcp/record_writer.hpp"
#include "transport/tcp/stall_clock.hpp"

namespace tocsin::transport {

// A link between ranks on different nodes. It delivers each frame exactly once and in order,
// however often its TCP connections break.
//
// Records are numbered, and kept until the peer acknowledges them. A new connection resends all
// unacknowledged records and the peer skips duplicates. So there is no handshake, and a first
// message can leave while its receiver is still computing.
//
// Dials are numbered too, odd at one end and even at the other. Each end writes to its
// highest-numbered connection, and closes the others. So simultaneous and repeated dials converge
// on one connection, in whatever order they complete.
//
// A corrupt record ends its connection, and so is sent again like any that a reset has lost.
class TcpLink final : public Link,
                      public ListHook<TcpLink>,
                      private Poller::Handler,
                      private RecordReader::Sink {
 public:
  struct Settings {
    bool dials_odd = false;           // The two ends must differ in this.
    bool has_checksums = true;        // They must agree in this.
    bool is_paced_by_caller = false;  // The caller has a window of its own for copied frames.
    Duration outage_timeout = Duration::max();
  };
  struct Handlers {
    std::function<void(std::uint32_t number)> dial;
    // Called about once a second while the link is stalled.
    std::function<void(Duration length)> report_stall;
    // Called for each record whose checksum does not fit.
    std::function<void()> report_corruption;
  };

  TcpLink(Inbox& inbox, Poller& poller, Settings settings, Handlers handlers);
  ~TcpLink() override;

  void open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) override;
  [[nodiscard]] bool was_opened() const override { return highest_opened_ != 0; }
  bool send(const FrameHeader& header, ByteView payload) override;
  std::size_t send_zero_copy(const FrameHeader& header, ByteView payload) override;
  [[nodiscard]] SendPosition send_position() const override { return writer_.queue().pushed(); }
  [[nodiscard]] bool is_transmitted(SendPosition position) const override {
    return writer_.queue().sent() >= position;
  }
  [[nodiscard]] bool is_buffer_released(SendPosition position) const override {
    return writer_.queue().acknowledged() >= position;
  }
  void reclaim_buffer(const FrameHeader& header) override { writer_.copy_those_with(header); }
  bool receive() override { return read_connections(true); }

  // Whether there is one connection and no partly sent or received record, so that polling with
  // `try_to_read` is enough.
  [[nodiscard]] bool is_between_records() const;
  // Reads without waiting for an epoll event. Returns whether there was anything to read.
  bool try_to_read() { return read_connections(false); }

  // Call a few times a second: replaces a broken or silent connection, and sends overdue acks.
  void on_tick(Instant now);
  // The same while the rank computes. It reads nothing, and leaves the writing to `resend`.
  void on_idle_tick(Instant now);
  // As in LinkManager.
  bool resend();
  // While it is held, the link writes nothing, not even the rest of a record.
  void hold(bool is_held);
  // Of payloads, either way, since the last call. What is sent again does not count.
  [[nodiscard]] std::uint64_t take_bytes_moved() { return std::exchange(bytes_moved_, 0); }

  // These are for checkpoints, as in LinkManager. A restore is like the loss of every connection.
  void list_descriptors(std::vector<int>& descriptors) const;
  void reconnect();

 private:
  struct Connection {
    Descriptor socket;
    std::uint32_t number = 0;
    RecordReader reader;
    bool ended = false;
  };

  void on_ready(bool hung_up) override;
  std::byte* payload_destination(const RecordHeader& record) override;
  bool on_record(const RecordHeader& record, ByteView payload) override;
  bool on_corrupt_record(const RecordHeader* record) override;

  bool deliver(const RecordHeader& record, ByteView payload);
  bool has_room(std::size_t window);
  void push(RecordKind kind, const FrameHeader& header = {}, ByteView payload = {});
  void write();
  void dial();
  void check_socket(Instant now);
  void check_refusals(Instant now);
  void report_stall(Instant now);
  bool read_connections(bool to_the_end);
  [[nodiscard]] std::uint32_t highest_heard() const;
  void close_finished_connections();

  Inbox& inbox_;
  Poller& poller_;
  Settings settings_;
  Handlers handlers_;

  std::vector<Connection> connections_;  // Sorted by dial number. Two after crossed dials.
  int socket_ = -1;                      // The connection to write to, or -1 if it broke.
  std::uint32_t highest_opened_ = 0;
  std::uint32_t highest_dialled_ = 0;

  std::uint64_t bytes_moved_ = 0;
  RecordWriter writer_;
  bool is_held_ = false;
  bool settled_ = true;  // Nothing was written since the socket's send queue was last seen empty.
  std::uint64_t bytes_acknowledged_ = 0;  // By the peer's kernel, on `socket_`, at the last tick.
  StallClock stall_{settings_.outage_timeout};
  TrickleDetector trickle_;

  std::uint32_t received_ = 0;
  int refusals_ = 0;  // Records that have arrived corrupt or malformed since the last good one.
  int refusals_at_last_tick_ = 0;
  Instant last_refusal_;
  StallClock refusal_stall_;
  DelayedAck delayed_ack_;
};

}  // namespace tocsin::transport
