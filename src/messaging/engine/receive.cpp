#include "messaging/engine/receive.hpp"

#include <algorithm>
#include <utility>

#include "base/copy_bytes.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {
namespace {

bool source_has_failed(const Context& context, const MatchKey& from) {
  return !context.failed().empty() && from.rank != any_source &&
         context.engine().is_dead(context.process_at(from));
}

}  // namespace

void Receive::cancel_get() {
  if (rdma_peer_ != nullptr) rdma_peer_->cancel_get(*this);
}

void Receive::start(Context& context, const MatchKey& from, std::span<std::byte> buffer) {
  if (from.match_class == MatchClass::point_to_point) context.engine().check_for_faults();
  prepare(context, from, buffer);
  if (context.revoked()) return fail(Status::revocation());
  if (std::unique_ptr<UnexpectedMessage> message = claim(context, from))
    return take(std::move(message));
  if (source_has_failed(context, from)) return fail(Status::death_of(context.process_at(from)));
  context.queues(from.match_class).posted.push_back(*this);
}

void Receive::start(Context& context, std::unique_ptr<UnexpectedMessage> message,
                    std::span<std::byte> buffer) {
  context.engine().check_for_faults();
  prepare(context, {message->envelope.source, message->envelope.tag}, buffer);
  if (context.revoked()) return fail(Status::revocation());
  take(std::move(message));
}

void Receive::prepare(Context& context, const MatchKey& from, std::span<std::byte> buffer) {
  context.engine().agent_client().slot().count_operation();
  reopen();
  context_ = &context;
  from_ = from;
  buffer_ = buffer;
  matched_ = false;
}

void Receive::take(std::unique_ptr<UnexpectedMessage> message) {
  Engine& engine = context_->engine();
  if (message->envelope.kind == FrameKind::eager) {
    receive_eager(message->envelope, message->payload);
  } else if (Peer* peer = engine.peer(message->sender)) {
    peer->accept_rendezvous(*this, message->envelope);
    peer->flush();  // Now, so that the data can travel while the program computes.
  } else {
    match(message->envelope);
    fail(Status::death_of(message->sender));
  }
  engine.matcher().recycle(std::move(message));
}

void Receive::receive_eager(const Frame& envelope, ByteView payload) {
  match(envelope);
  copy_bytes(payload.first(buffer_.size()), buffer_.data());
  finish();
}

void Receive::match(const Frame& envelope) {
  matched_ = true;
  from_.rank = envelope.source;
  from_.tag = envelope.tag;
  const bool is_foreign = envelope.signature != from_.signature;
  misfit_ = envelope.size > buffer_.size() ? FailureKind::truncated
            : is_foreign                   ? FailureKind::mismatched
                                           : FailureKind::none;
  buffer_ = buffer_.first(is_foreign ? 0 : std::min(envelope.size, buffer_.size()));
  transfer_ = envelope.transfer;
  bytes_received_ = 0;
}

void Receive::finish() {
  unlink();
  on_received(buffer_.size());
  complete({.failure = misfit_, .source = from_.rank, .tag = from_.tag, .size = buffer_.size()});
}

void Receive::fail(Status why) {
  unlink();
  why.source = from_.rank;
  why.tag = from_.tag;
  complete(why);
}

void Receive::cancel() {
  if (!is_linked() || matched_) return;
  unlink();
  complete({.cancelled = true});
}

std::vector<ProcessId> Receive::partners() const {
  if (!is_linked() || matched_) return {};
  if (from_.rank == any_source) return context_->peers();
  return {context_->process_at(from_)};
}

const ProcessId* Receive::stalled_by() const {
  if (done() || from_.rank != any_source) return nullptr;
  return context_->unacknowledged_peer();
}

std::optional<Status> probe(Context& context, const MatchKey& from) {
  if (context.revoked()) return Status::revocation();
  if (const UnexpectedMessage* message = context.find_unexpected(from)) {
    const Frame& envelope = message->envelope;
    return Status{.source = envelope.source, .tag = envelope.tag, .size = envelope.size};
  }
  if (source_has_failed(context, from)) return Status::death_of(context.process_at(from));
  const ProcessId* dead = from.rank == any_source ? context.unacknowledged_peer() : nullptr;
  return dead ? std::optional(Status::death_of(*dead)) : std::nullopt;
}

Status receive_any_length(Context& context, const MatchKey& from, Bytes& bytes) {
  std::optional<Status> found;
  context.engine().wait_until([&] { return (found = probe(context, from)).has_value(); });
  if (!found->ok()) return *found;
  bytes.resize(found->size);
  Receive receive;
  receive.start(context, from, bytes);
  return context.engine().wait(receive);
}

std::unique_ptr<UnexpectedMessage> claim(Context& context, const MatchKey& from) {
  UnexpectedMessage* message = context.find_unexpected(from);
  return message != nullptr ? context.engine().matcher().remove(*message) : nullptr;
}

}  // namespace tocsin::messaging
