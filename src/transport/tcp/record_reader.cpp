#include "transport/tcp/record_reader.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/copy_bytes.hpp"

namespace tocsin::transport {
namespace {

bool is_well_formed(const Preamble& preamble) {
  switch (preamble.kind) {
    case RecordKind::receipt:
      return preamble.size == 0;
    case RecordKind::sent:
      return preamble.size <= payload_max;
    case RecordKind::lent:
    case RecordKind::last_lent:
      return preamble.size <= lent_record_max;
  }
  return false;
}

ByteView take(ByteView& bytes, std::size_t most) {
  const std::size_t size = std::min(most, bytes.size());
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

ssize_t receive_into(int socket, std::span<std::byte> first, std::span<std::byte> second) {
  if (first.empty()) return recv(socket, second.data(), second.size(), MSG_DONTWAIT);
  std::array<iovec, 2> parts{{{first.data(), first.size()}, {second.data(), second.size()}}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return recvmsg(socket, &message, MSG_DONTWAIT);
}

}  // namespace

RecordReader::Outcome RecordReader::read(int socket, std::span<std::byte> scratch, Sink& sink) {
  // The rest of a payload goes straight to its place. After a lent one, another is likely to
  // follow, so only its preamble is read.
  const std::span<std::byte> direct =
      has_preamble() ? rest_of_payload(sink) : std::span<std::byte>();
  if (!direct.empty() && is_lent()) scratch = scratch.first(sizeof(Preamble));

  const ssize_t result = receive_into(socket, direct, scratch);
  if (result < 0 && errno == EAGAIN) return Outcome::nothing;
  if (result <= 0) return Outcome::ended;

  const auto size = static_cast<std::size_t>(result);
  const std::size_t placed = std::min(size, direct.size());
  if (placed > 0 && !count_payload(placed, sink)) return Outcome::ended;
  if (!consume(scratch.first(size - placed), sink)) return Outcome::ended;
  return size < direct.size() + scratch.size() ? Outcome::drained : Outcome::more;
}

bool RecordReader::consume(ByteView bytes, Sink& sink) {
  while (!bytes.empty()) {
    if (has_preamble()) {
      const ByteView part = take(bytes, preamble_.size - payload_read_);
      const std::span<std::byte> place = rest_of_payload(sink);
      if (!place.empty()) copy_bytes(part, place.data());
      if (!count_payload(part.size(), sink)) return false;
      continue;
    }
    const ByteView part = take(bytes, sizeof(Preamble) - preamble_read_);
    copy_bytes(part, reinterpret_cast<std::byte*>(&preamble_) + preamble_read_);
    preamble_read_ += part.size();
    if (!has_preamble()) break;
    if (!is_well_formed(preamble_)) return false;
    const bool is_all_here = preamble_.size == 0 || (!is_lent() && preamble_.size <= bytes.size());
    if (is_all_here && !finish(take(bytes, preamble_.size), sink)) return false;
  }
  return true;
}

std::span<std::byte> RecordReader::rest_of_payload(Sink& sink) {
  if (!is_lent()) gathered_.resize(preamble_.size);
  std::byte* start = is_lent() ? sink.landing(preamble_) : gathered_.data();
  if (start == nullptr) return {};
  return {start + payload_read_, preamble_.size - payload_read_};
}

bool RecordReader::count_payload(std::size_t size, Sink& sink) {
  payload_read_ += size;
  return payload_read_ < preamble_.size || finish(std::exchange(gathered_, {}), sink);
}

bool RecordReader::finish(ByteView payload, Sink& sink) {
  preamble_read_ = 0;
  payload_read_ = 0;
  return sink.on_record(preamble_, payload);
}

}  // namespace tocsin::transport
