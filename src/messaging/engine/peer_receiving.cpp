// How the bytes of a message reach the Receive that matches it.
#include <algorithm>
#include <utility>

#include "base/copy_bytes.hpp"
#include "messaging/engine/peer.hpp"

namespace tocsin::messaging {
namespace {

// Bounds how long a withdrawal can wait, and how long a receiver can be deaf to a revoke.
constexpr std::size_t fetch_max = std::size_t{1} << 20;

}  // namespace

void Peer::on_message(const Frame& envelope, ByteView payload) {
  const bool whole = envelope.kind == FrameKind::whole;
  if (Receive* receive = matcher_.match_or_keep(process_, envelope, payload)) {
    return whole ? receive->take_whole(envelope, payload) : accept(*receive, envelope);
  }
  if (whole) throttle_if_full();
}

void Peer::accept(Receive& receive, const Frame& offer) {
  receive.match(offer);
  if (offer.shown == 0 || receive.buffer_.empty()) return ask_for(receive);
  fetching_.push_back(receive);
  become_busy();
}

bool Peer::fetch() {
  if (fetching_.empty()) return false;
  for (std::size_t fetched = 0; fetched < fetch_max && !fetching_.empty(); flush_answers()) {
    Receive& receive = fetching_.front();
    const std::span piece = receive.room().first(std::min(receive.room().size(), fetch_max));
    if (!link_->fetch(receive.transfer_, receive.landed_, piece)) {
      ask_for(receive);
      continue;
    }
    fetched += piece.size();
    receive.landed_ += piece.size();
    if (!receive.room().empty()) continue;
    answer({.kind = FrameKind::accept, .transfer = receive.transfer_});
    receive.finish();
  }
  return true;
}

void Peer::ask_for(Receive& receive) {
  answer(
      {.kind = FrameKind::accept, .transfer = receive.transfer_, .size = receive.buffer_.size()});
  if (receive.buffer_.empty()) return receive.finish();
  receive.landed_ = 0;
  receive.unlink();
  landing_.push_back(receive);
}

// If the bytes were fetched meanwhile, nothing wants the body.
bool Peer::on_body(std::uint32_t transfer, ByteView body) {
  Receive* receive = find_in(fetching_, transfer);
  if (receive == nullptr) receive = find_in(landing_, transfer);
  if (receive == nullptr) {
    if (!matcher_.give_body(process_, transfer, body)) return false;
    throttle_if_full();
    return true;
  }
  if (body.size() < receive->buffer_.size()) return false;
  copy_bytes(body.first(receive->buffer_.size()), receive->buffer_.data());
  receive->finish();
  return true;
}

std::byte* Peer::landing(const transport::Header& header, std::size_t size) {
  Receive* receive = find_in(landing_, Frame::from(header).transfer);
  if (receive == nullptr || size > receive->room().size()) return nullptr;
  return receive->room().data();
}

bool Peer::on_landed(const transport::Header& header, std::size_t size) {
  Receive* receive = find_in(landing_, Frame::from(header).transfer);
  if (receive == nullptr) return true;
  if (size > receive->room().size()) return false;
  receive->landed_ += size;
  receive->on_landed(receive->landed_);
  if (receive->room().empty()) receive->finish();
  return true;
}

Receive* Peer::find_in(IntrusiveList<Receive>& stage, std::uint32_t transfer) {
  for (Receive& receive : stage) {
    if (receive.transfer_ == transfer) return &receive;
  }
  return nullptr;
}

void Peer::throttle_if_full() {
  if (throttling_peer_ || !matcher_.exceeds_budget()) return;
  throttling_peer_ = true;
  answer({.kind = FrameKind::throttle});
}

void Peer::release() {
  if (std::exchange(throttling_peer_, false)) answer({.kind = FrameKind::release});
}

}  // namespace tocsin::messaging
