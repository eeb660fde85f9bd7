#include "store/streams/outbound_stream.hpp"

#include <netinet/ip.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cerrno>

#include "base/socket_option.hpp"

namespace tocsin::store {
namespace {

// Checks are counted instead of seconds, so that a pause of this process is not taken for a stall.
constexpr Duration check_interval = 1s;
constexpr int checks_before_report = 2;
// The kernel would go on trying for a quarter of an hour. A new connection has another source port,
// and so may take a path that works. Giving up too soon repeats only what was in flight.
constexpr int checks_before_redial = 3;
// The peer's kernel has every byte, and yet no acknowledgement comes. Either its server is slow,
// which is no fault of the link, or the acknowledgements are being lost.
constexpr int checks_before_asking_again = 10;

// Class selector 1, which RFC 4594 gives to low-priority data. Linux's pfifo_fast puts it behind
// other traffic.
constexpr int background_traffic = IPTOS_CLASS_CS1 | IPTOS_THROUGHPUT;

bool would_block(ssize_t result) { return result < 0 && (errno == EAGAIN || errno == EINTR); }

// False if the only obstacle is the peer's full receive buffer, as when its server is slow to read.
bool is_waiting_for_network(int socket) {
  const tcp_info info = tcp_info_of(socket);
  return info.tcpi_unacked > 0 || info.tcpi_probes > 1;
}

// A plain close would leave the kernel retransmitting the send queue for minutes.
void abort_connection(const Descriptor& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

iovec rest_of(const Bytes& bytes, std::uint64_t done) {
  done = std::min<std::uint64_t>(done, bytes.size());
  return {const_cast<std::byte*>(bytes.data()) + done, bytes.size() - done};
}

}  // namespace

void OutboundStream::send(PeerMessage message, Payload payload) {
  const bool is_in_cache = std::holds_alternative<Bytes>(payload) && size_of(payload) > 0;
  waiting_.push_back({std::move(message), std::move(payload)});
  if (is_suspended_) return;
  // A worker's other messages wait for the end of its loop's round, to share packets.
  if (is_in_cache || channel_ == server_channel) return resume();
  if (!transmit_timer_.running()) transmit_timer_.start(Duration{});
}

void OutboundStream::suspend() {
  is_suspended_ = true;
  transmit_timer_.stop();
  progress_timer_.stop();
  socket_.reset();
}

void OutboundStream::resume() {
  is_suspended_ = false;
  if (!progress_timer_.running()) progress_timer_.start(check_interval);
  transmit();
}

void OutboundStream::withdraw(const std::function<bool(const PeerMessage&)>& is_useless) {
  std::erase_if(waiting_, [&](const Waiting& entry) { return is_useless(entry.message); });
}

std::uint64_t OutboundStream::bytes_held() const {
  std::uint64_t bytes = framed_ - acknowledged_;
  for (const Waiting& entry : waiting_) bytes += size_of(entry.payload);
  return bytes;
}

void OutboundStream::adopt(Descriptor socket) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, check_interval / 1s);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, check_interval / 1s);
  shorten_retransmission_timeout(socket.get());
  is_dialling_ = false;
  acknowledgement_ = {};
  if (std::exchange(written_, acknowledged_) > acknowledged_) copy_stored_blocks();
  stalled_checks_since_dial_ = unanswered_checks_ = 0;
  socket_ = IoWatcher(loop_, std::move(socket), EPOLLIN, [this](std::uint32_t) {
    read_acknowledgements();
    transmit();
  });
  set_background(is_background_);
  transmit();
}

// Other traffic can starve the lowest priority for good. So a stream that stalls gives it up, until
// it has delivered everything.
void OutboundStream::set_background(bool is_background) {
  is_background_ = is_background;
  if (!socket_) return;
  const int traffic_class = is_background ? background_traffic : 0;
  set_option(socket_.get(), IPPROTO_IP, IP_TOS, traffic_class);
  set_option(socket_.get(), IPPROTO_IPV6, IPV6_TCLASS, traffic_class);
}

void OutboundStream::fill_window() {
  for (; !waiting_.empty() && framed_ - acknowledged_ < window; waiting_.pop_front()) {
    auto& [message, payload] = waiting_.front();
    Bytes head =
        encode_frame(frames_acknowledged_ + unacknowledged_.size(), wire::encode(message), payload);
    const std::uint64_t begin = std::exchange(framed_, framed_ + head.size() + size_of(payload));
    agent_.on_bytes_moved(framed_ - begin);
    unacknowledged_.push_back({std::move(head), std::move(payload), begin, framed_});
  }
}

void OutboundStream::dial() {
  if (socket_) abort_connection(socket_.release());
  if (!unacknowledged_.empty() && !std::exchange(is_dialling_, true))
    agent_.dial_server(peer_, channel_);
}

void OutboundStream::transmit() {
  fill_window();
  if (!socket_) return dial();
  // `check_progress` resumes the stream after a hold.
  if (Clock::now() < agent_.traffic_held_until()) return socket_.set_events(EPOLLIN);
  while (written_ < framed_) {
    const ssize_t count = write_some();
    if (would_block(count)) return socket_.set_events(EPOLLIN | EPOLLOUT);
    if (count <= 0) {
      broke_since_check_ = true;
      return dial();
    }
    written_ += count;
  }
  socket_.set_events(EPOLLIN);
}

ssize_t OutboundStream::write_some() const {
  boost::container::static_vector<iovec, 64> parts;
  int flags = MSG_NOSIGNAL;
  for (auto frame = std::ranges::upper_bound(unacknowledged_, written_, {}, &Frame::end);
       frame != unacknowledged_.end() && parts.size() + 2 <= parts.capacity(); ++frame) {
    const std::uint64_t done = written_ - std::min(written_, frame->begin);
    const std::uint64_t payload_done = done - std::min(done, frame->head.size());
    const auto* stored = std::get_if<StoredBlock>(&frame->payload);
    if (stored != nullptr && done >= frame->head.size()) {
      auto offset = static_cast<off_t>(stored->offset + payload_done);
      return ::sendfile(socket_.get(), stored->file->get(), &offset, stored->size - payload_done);
    }
    parts.push_back(rest_of(frame->head, done));
    if (stored != nullptr) {
      flags |= MSG_MORE;
      break;
    }
    parts.push_back(rest_of(std::get<Bytes>(frame->payload), payload_done));
  }
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return ::sendmsg(socket_.get(), &message, flags);
}

// A stream that is not getting on must not keep a dropped version's memory. And if a block has been
// damaged since its checksum was recorded, the receiver would refuse it for ever.
void OutboundStream::copy_stored_blocks() {
  for (Waiting& entry : waiting_) make_own_copy(entry.payload);
  for (std::size_t index = 0; index < unacknowledged_.size(); ++index) {
    Frame& frame = unacknowledged_[index];
    make_own_copy(frame.payload);
    if (frame.begin < written_) continue;
    frame.head = encode_frame(frames_acknowledged_ + index,
                              ByteView(frame.head).subspan(sizeof(FrameHeader)), frame.payload);
  }
}

void OutboundStream::read_acknowledgements() {
  const auto hang_up = [this] {
    broke_since_check_ = true;
    socket_.reset();
  };
  std::array<std::byte, 4096> buffer;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (would_block(size)) return;
  if (size <= 0) return hang_up();

  ByteView input = ByteView(buffer).first(size);
  for (; acknowledgement_.fill_from(input); acknowledgement_.bytes_read = 0) {
    if (!acknowledgement_.value.is_intact()) return hang_up();
    for (; frames_acknowledged_ < acknowledgement_.value.frame_count; ++frames_acknowledged_) {
      if (unacknowledged_.empty() || unacknowledged_.front().end > written_) return hang_up();
      acknowledged_ = unacknowledged_.front().end;
      was_acknowledged_since_check_ = true;
      if (auto* bytes = std::get_if<Bytes>(&unacknowledged_.front().payload))
        blocks_.give_back(std::move(*bytes));
      unacknowledged_.pop_front();
    }
  }
}

void OutboundStream::check_progress() {
  if (!was_acknowledged_since_check_) copy_stored_blocks();
  const bool is_unanswered = socket_ && !unacknowledged_.empty() &&
                             !was_acknowledged_since_check_ && send_queue_size(socket_.get()) == 0;
  unanswered_checks_ = is_unanswered ? unanswered_checks_ + 1 : 0;
  if (!is_stalled()) {
    stalled_checks_ = stalled_checks_since_dial_ = 0;
    const Instant now = Clock::now();
    if (socket_ && trickle_.check(socket_.get(), now)) agent_.on_link_stalled(peer_, now);
    if (unanswered_checks_ >= checks_before_asking_again) dial();
  } else {
    set_background(false);
    if (stalled_checks_ == 0) stalled_since_ = Clock::now() - check_interval;
    if (++stalled_checks_ >= checks_before_report) agent_.on_link_stalled(peer_, stalled_since_);
    if (socket_ && ++stalled_checks_since_dial_ >= checks_before_redial) dial();
  }
  // The peer's kernel may have taken every byte and then lost the connection, with some unread. If
  // its reset was lost too, a keepalive probe finds that out.
  const bool is_waiting = !unacknowledged_.empty();
  if (socket_) set_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, is_waiting ? 1 : 0);
  is_waiting ? progress_timer_.start(check_interval) : set_background(true);
  if (!socket_) return;
  limit_unsent_bytes(socket_.get());
  transmit();
}

// Only bytes that have never arrived before count as progress. A handshake, which is small, can
// succeed over a path that drops every large packet. Nor do bytes count if the connection broke
// afterwards, which is how the receiver rejects a corrupted frame.
bool OutboundStream::is_stalled() {
  const std::uint64_t before = delivered_;
  if (socket_) {
    delivered_ =
        std::max(delivered_, written_ - std::min(written_, send_queue_size(socket_.get())));
  }
  const bool broke = std::exchange(broke_since_check_, false);
  if (std::exchange(was_acknowledged_since_check_, false) || unacknowledged_.empty()) return false;
  return broke || !socket_ || (delivered_ == before && is_waiting_for_network(socket_.get()));
}

}  // namespace tocsin::store
