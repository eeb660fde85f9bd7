#include "messaging/engine/send.hpp"

#include <algorithm>

#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

Send::~Send() {
  if (peer_ != nullptr) peer_->abandon(*this);
}

void Send::start(Context& context, const MatchKey& to, ByteView data, SendMode mode) {
  start(context, context.process_at(to), to, data, mode);
}

void Send::start(Context& context, ProcessId receiver, const MatchKey& to, ByteView data,
                 SendMode mode) {
  Engine& engine = context.engine();
  const bool point_to_point = to.match_class == MatchClass::point_to_point;
  if (point_to_point) engine.check_for_faults();
  if (context.revoked()) return complete(Status::revocation());
  Peer* peer = engine.peer(receiver);
  if (peer == nullptr) return complete(Status::death_of(receiver));

  engine.agent_client().slot().count_operation();
  reopen();
  envelope_ = Frame{.match_class = to.match_class,
                    .signature = to.signature,
                    .group = context.context_id(),
                    .source = context.rank() + (point_to_point ? 0 : context.local_offset()),
                    .tag = to.tag,
                    .size = data.size()};
  unsent_ = data;
  mode_ = mode;
  sent_ = 0;
  produced_ = mode == SendMode::pipelined ? 0 : data.size();
  peer->send(*this);
}

ByteView Send::ready_part(std::size_t least) {
  if (const std::size_t end = sent_ + std::min(least, unsent_.size()); produced_ < end) {
    produce(produced_, end - produced_);
    produced_ = end;
  }
  return unsent_.first(std::min(unsent_.size(), produced_ - sent_));
}

bool Send::awaits_first_contact() const { return peer_ != nullptr && !peer_->link().was_opened(); }

bool Send::may_stream() const {
  return envelope_.exposed && mode_ == SendMode::standard && peer_->suits_streaming(envelope_.size);
}

void Send::offer_to_stream() const { peer_->link().offer_to_stream(envelope_.transfer); }

void Send::cancel() {
  if (peer_ != nullptr) peer_->cancel(*this);
}

std::vector<ProcessId> Send::partners() const {
  if (peer_ == nullptr) return {};
  return {peer_->process()};
}

bool send_at_once(Context& context, int rank, int tag, ByteView data) {
  Engine& engine = context.engine();
  const ProcessId receiver = context.peers()[rank];
  if (receiver.node != engine.self().node) return false;
  engine.check_for_faults();
  Peer* peer = context.revoked() ? nullptr : engine.find_peer(receiver);
  const Frame envelope{
      .group = context.context_id(), .source = context.rank(), .tag = tag, .size = data.size()};
  if (peer == nullptr || !peer->send_at_once(envelope, data)) return false;
  engine.agent_client().slot().count_operation();
  engine.owe_wakeup(receiver);
  return true;
}

}  // namespace tocsin::messaging
