#include "store/link.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/error.hpp"
#include "base/socket_option.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

// Small enough to stay in the cache between the socket and the file.
constexpr std::size_t receive_size = 256 << 10;

// A connection can fall silent for good while both nodes live, as when a firewall forgets it, and
// the kernel would go on trying for a quarter of an hour. Giving up too soon only repeats a frame.
constexpr int silence_limit_ms = 5000;

bool would_block(ssize_t result) { return result < 0 && (errno == EAGAIN || errno == EINTR); }

}  // namespace

Link::Link(EventLoop& loop, Host& host, NodeId peer, Receiver receiver)
    : loop_(loop), host_(host), peer_(peer), receiver_(std::move(receiver)) {}

void Link::send(const PeerMessage& message, PartPointer payload) {
  const std::uint64_t payload_size = payload ? size_of(payload->file.get()) : 0;
  Bytes head = encode_frame(++last_sent_, wire::encode(message), payload_size);
  const std::uint64_t size = head.size() + payload_size;
  unacknowledged_.push_back({std::move(head), std::move(payload), size});
  transmit();
}

void Link::adopt(Descriptor socket, bool dialled) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (dialled) {
    set_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, silence_limit_ms);
    dialling_ = false;
    frames_written_ = bytes_written_ = 0;
    outbound_ = Watch(loop_, std::move(socket), EPOLLIN, [this](std::uint32_t) {
      read_acknowledgements();
      transmit();
    });
    transmit();
  } else {
    decoder_ = {};
    payload_.reset();
    payload_dropped_ = false;
    acknowledgements_owed_ = 0;
    inbound_ = Watch(loop_, std::move(socket), EPOLLIN, [this](std::uint32_t) { receive(); });
  }
}

void Link::dial() {
  outbound_.reset();
  if (!unacknowledged_.empty() && !std::exchange(dialling_, true)) host_.dial_keeper(peer_);
}

void Link::transmit() {
  if (!outbound_) return dial();
  while (frames_written_ < unacknowledged_.size()) {
    const Frame& frame = unacknowledged_[frames_written_];
    ssize_t written = 0;
    if (bytes_written_ < frame.head.size()) {
      written = ::send(outbound_.get(), frame.head.data() + bytes_written_,
                       frame.head.size() - bytes_written_, MSG_NOSIGNAL);
    } else {
      auto offset = static_cast<off_t>(bytes_written_ - frame.head.size());
      written = ::sendfile(outbound_.get(), frame.payload->file.get(), &offset,
                           frame.size - bytes_written_);
    }
    if (would_block(written)) return outbound_.set_events(EPOLLIN | EPOLLOUT);
    if (written <= 0) return dial();

    bytes_written_ += written;
    if (bytes_written_ == frame.size) {
      bytes_written_ = 0;
      ++frames_written_;
    }
  }
  outbound_.set_events(EPOLLIN);
}

void Link::read_acknowledgements() {
  std::array<std::byte, 1024> marks;
  const ssize_t count = ::recv(outbound_.get(), marks.data(), marks.size(), 0);
  if (would_block(count)) return;
  if (count <= 0 || static_cast<std::size_t>(count) > frames_written_) return outbound_.reset();
  unacknowledged_.erase(unacknowledged_.begin(), unacknowledged_.begin() + count);
  frames_written_ -= count;
}

void Link::receive() {
  std::array<std::byte, receive_size> buffer;
  const ssize_t size = ::recv(inbound_.get(), buffer.data(), buffer.size(), 0);
  if (would_block(size)) return;
  if (size <= 0 || !decoder_.feed(ByteView(buffer).first(size), *this)) return inbound_.reset();

  // A sender that has left a socket's worth of these unread may as well start over.
  const Bytes marks(std::exchange(acknowledgements_owed_, 0));
  if (!marks.empty() &&
      ::send(inbound_.get(), marks.data(), marks.size(), MSG_NOSIGNAL) != std::ssize(marks)) {
    inbound_.reset();
  }
}

void Link::on_payload(ByteView piece) {
  if (payload_dropped_) return;
  try {
    if (!payload_) payload_ = make_memory_file();
    append(payload_.get(), piece, "take a copy");
  } catch (const Error&) {
    payload_.reset();
    payload_dropped_ = true;
  }
}

void Link::on_frame(std::uint64_t number, ByteView message) {
  ++acknowledgements_owed_;
  payload_dropped_ = false;
  Descriptor payload = std::move(payload_);
  if (number <= last_received_) return;
  last_received_ = number;

  if (payload) seal(payload.get());
  if (auto decoded = wire::decode<PeerMessage>(message)) {
    receiver_(std::move(*decoded), std::move(payload));
  }
}

}  // namespace tocsin::store
