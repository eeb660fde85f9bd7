#include "transport/tcp/tcp_link.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/send_progress.hpp"
#include "base/socket_option.hpp"
#include "transport/tcp/socket_health.hpp"

namespace tocsin::transport {
namespace {

// The limit on unacknowledged data. It equals Linux's default maximum for a TCP send buffer.
constexpr std::size_t zero_copy_window = std::size_t{4} << 20;
// Copied frames take our own memory, so their window is smaller.
constexpr std::size_t copied_window = std::size_t{1} << 20;

// After this many bad records in a row the link waits for a tick before each new connection.
constexpr int refusals_max = 16;
// With the gap that a StallClock allows, this is enough for a record to cross a lossy path again.
constexpr Duration resend_time_max = 2s;

}  // namespace

TcpLink::TcpLink(Inbox& inbox, Poller& poller, Settings settings, Handlers handlers)
    : inbox_(inbox),
      poller_(poller),
      settings_(settings),
      handlers_(std::move(handlers)),
      writer_(settings.has_checksums),
      delayed_ack_(copied_window / 2) {}

TcpLink::~TcpLink() {
  for (const Connection& connection : connections_) poller_.remove(connection.socket.get());
}

void TcpLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  TOCSIN_ASSERT(descriptors.size() == 1);
  // Closing a connection loses nothing, since a newer one resends all unacknowledged records. Only
  // crossed first dials are both kept, so that a first message need not wait for its sender.
  const bool is_twin =
      connections_.size() == 1 && opened.dial_number != highest_opened_ &&
      std::max(opened.dial_number, highest_opened_) <= board::Dial::first_number_max;
  if (!is_twin) {
    if (opened.dial_number < highest_opened_) return;
    for (const Connection& connection : connections_) poller_.remove(connection.socket.get());
    connections_.clear();
  }
  const int socket = descriptors[0].get();
  tune_socket(socket);
  poller_.add(socket, *this);
  connections_.insert(
      std::ranges::upper_bound(connections_, opened.dial_number, {}, &Connection::number),
      {std::move(descriptors[0]), opened.dial_number, RecordReader(settings_.has_checksums)});
  if (opened.dial_number < highest_opened_) return;

  const bool replaces_another = highest_opened_ != 0 || received_ != 0;
  highest_opened_ = opened.dial_number;
  socket_ = socket;
  bytes_acknowledged_ = 0;
  writer_.rewind();
  // The last ack may have been lost. This one also lets the peer close a crossed connection.
  if (replaces_another) push(RecordKind::ack);
}

bool TcpLink::send(const FrameHeader& header, ByteView payload) {
  if (!has_room(settings_.is_paced_by_caller ? SIZE_MAX : copied_window)) return false;
  push(RecordKind::copied, header, payload);
  writer_.copy_newest();  // After the write, so that the peer does not wait for it.
  return true;
}

std::size_t TcpLink::send_zero_copy(const FrameHeader& header, ByteView payload) {
  if (!has_room(zero_copy_window)) return 0;
  const std::size_t size = record_size_for(socket_, payload.size());
  push(size == payload.size() ? RecordKind::last_zero_copy : RecordKind::zero_copy, header,
       payload.first(size));
  return size;
}

bool TcpLink::has_room(std::size_t window) {
  if (highest_opened_ == 0) dial();
  return socket_ >= 0 && writer_.queue().all_sent() && writer_.queue().cost() < window;
}

void TcpLink::push(RecordKind kind, const FrameHeader& header, ByteView payload) {
  writer_.push({.kind = kind, .received = received_, .frame = header}, payload);
  bytes_moved_ += payload.size();
  delayed_ack_.on_ack_sent();
  write();
}

void TcpLink::hold(bool is_held) {
  if (std::exchange(is_held_, is_held)) write();
}

void TcpLink::write() {
  if (socket_ < 0 || is_held_ || writer_.queue().all_sent()) return;
  settled_ = false;
  // A broken connection stays open until what had arrived on it has been read.
  if (!writer_.write_to(socket_)) socket_ = -1;
}

void TcpLink::dial() {
  if (highest_dialled_ > highest_opened_) return;
  highest_dialled_ =
      highest_opened_ == 0 ? 1 : std::max(highest_opened_, board::Dial::first_number_max) + 1;
  if ((highest_dialled_ % 2 == 1) != settings_.dials_odd) ++highest_dialled_;
  handlers_.dial(highest_dialled_);
}

void TcpLink::check_socket(Instant now) {
  if (socket_ < 0 || settled_) return;
  limit_unsent_bytes(socket_);
  settled_ = send_queue_size(socket_) == 0;
  if (settled_) return stall_.on_progress();
  if (is_silent(socket_)) stall_.on_silence(now);
  if (const std::optional<SendProgress> sent = send_progress_of(socket_)) {
    if (std::exchange(bytes_acknowledged_, sent->bytes_acknowledged) != bytes_acknowledged_)
      stall_.postpone_redial(now);
  }
  // A slow link is still making progress, so this has its path tested but never grows into a stall.
  if (trickle_.check(socket_, now)) handlers_.report_stall(0s);
}

// Only while bad records keep coming. A sender that has stopped trying says nothing of the path.
void TcpLink::check_refusals(Instant now) {
  if (std::exchange(refusals_at_last_tick_, refusals_) != refusals_) last_refusal_ = now;
  if (refusals_ < 2) return refusal_stall_.on_progress();
  if (now - last_refusal_ < resend_time_max) refusal_stall_.on_silence(now);
  if (const std::optional<Duration> length = refusal_stall_.take_report(now))
    handlers_.report_stall(*length);
}

void TcpLink::report_stall(Instant now) {
  if (const std::optional<Duration> length = stall_.take_report(now))
    handlers_.report_stall(*length);
}

void TcpLink::on_tick(Instant now) {
  check_socket(now);
  check_refusals(now);
  report_stall(now);
  if (socket_ < 0) {
    // Redialling here, not at the break, gives a notice of the peer's death time to arrive first.
    if (highest_opened_ != 0) dial();
    return;
  }
  // A new connection has another port, and so may take another route.
  if (!is_held_ && stall_.take_redial(now)) {
    read_connections(true);
    dial();
  }
  if (delayed_ack_.on_tick()) push(RecordKind::ack);
}

// A break that this does not see is seen by the peer, which redials if it waits for anything.
void TcpLink::on_idle_tick(Instant now) {
  if (socket_ < 0 || settled_) return;
  if (tcp_info_of(socket_).tcpi_state != TCP_ESTABLISHED) {
    socket_ = -1;
    return;
  }
  check_socket(now);
  report_stall(now);
  if (!is_held_ && stall_.take_redial(now)) dial();
}

void TcpLink::list_descriptors(std::vector<int>& descriptors) const {
  for (const Connection& connection : connections_) descriptors.push_back(connection.socket.get());
}

void TcpLink::reconnect() {
  const bool was_dialling = highest_dialled_ > highest_opened_;
  connections_.clear();
  socket_ = -1;
  highest_opened_ = highest_dialled_ = 0;
  stall_ = refusal_stall_ = StallClock(settings_.outage_timeout);
  trickle_ = {};
  if (was_dialling || writer_.holds_frames()) dial();
}

bool TcpLink::resend() {
  write();
  if (socket_ >= 0) return !writer_.queue().all_sent();
  if (!writer_.holds_frames()) return false;
  dial();
  return true;
}

bool TcpLink::is_between_records() const {
  return writer_.queue().all_sent() && connections_.size() == 1 &&
         connections_.front().reader.is_between_records();
}

void TcpLink::on_ready(bool hung_up) {
  read_connections(hung_up);
  write();
}

bool TcpLink::read_connections(bool to_the_end) {
  using ReadResult = RecordReader::ReadResult;
  bool any = false;
  for (Connection& connection : connections_) {
    // Two connections must not share a payload: each sums only the bytes that it wrote itself.
    if (connection.number < highest_heard()) continue;
    ReadResult result = ReadResult::more;
    while (result == ReadResult::more || (result == ReadResult::drained && to_the_end)) {
      result = connection.reader.read(connection.socket.get(), poller_.scratch(), *this);
      any |= result != ReadResult::nothing;
    }
    connection.ended = result == ReadResult::ended;
  }
  close_finished_connections();
  if (socket_ < 0 && refusals_ > 0 && refusals_ <= refusals_max) dial();
  if (delayed_ack_.is_due()) push(RecordKind::ack);
  return any;
}

std::uint32_t TcpLink::highest_heard() const {
  std::uint32_t highest = 0;
  for (const Connection& connection : connections_) {
    if (connection.reader.has_heard()) highest = connection.number;
  }
  return highest;
}

void TcpLink::close_finished_connections() {
  const std::uint32_t oldest_needed = highest_heard();
  for (auto connection = connections_.begin(); connection != connections_.end();) {
    if (!connection->ended && connection->number >= oldest_needed) {
      ++connection;
      continue;
    }
    if (connection->socket.get() == socket_) socket_ = -1;
    poller_.remove(connection->socket.get());
    connection = connections_.erase(connection);
  }
}

std::byte* TcpLink::payload_destination(const RecordHeader& record) {
  return record.number == received_ ? inbox_.payload_destination(record.frame, record.size)
                                    : nullptr;
}

bool TcpLink::on_record(const RecordHeader& record, ByteView payload) {
  const auto ahead = static_cast<std::int32_t>(record.number - received_);
  if (ahead != 0) return ahead < 0;  // Skip a duplicate. A gap is a protocol error.
  if (!deliver(record, payload)) {
    ++refusals_;
    return false;
  }
  refusals_ = 0;
  ++received_;
  if (writer_.on_ack(record.received)) stall_.on_progress();
  if (record.kind == RecordKind::ack) return true;

  bytes_moved_ += record.size;
  delayed_ack_.on_received(record.size, record.kind == RecordKind::last_zero_copy);
  return true;
}

// A new connection may begin with a whole window of duplicates. If a corrupt one ended it too, rare
// corruption could keep the link from ever reaching the next record.
bool TcpLink::on_corrupt_record(const RecordHeader* record) {
  handlers_.report_corruption();
  if (record != nullptr && static_cast<std::int32_t>(record->number - received_) < 0) return true;
  ++refusals_;
  return false;
}

bool TcpLink::deliver(const RecordHeader& record, ByteView payload) {
  if (record.kind == RecordKind::ack) return true;
  return record.kind == RecordKind::copied ? inbox_.on_frame(record.frame, payload)
                                           : inbox_.on_payload_written(record.frame, record.size);
}

}  // namespace tocsin::transport
