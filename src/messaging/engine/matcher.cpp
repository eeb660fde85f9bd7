#include "messaging/engine/matcher.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {
namespace {

constexpr std::size_t bytes_spare_max = std::size_t{1} << 20;

std::size_t footprint(const UnexpectedMessage& message) {
  constexpr std::size_t allocator_overhead = 48;
  return sizeof(UnexpectedMessage) + message.payload.capacity() + allocator_overhead;
}

}  // namespace

template <typename Predicate>
bool Matcher::drop_if(IntrusiveList<UnexpectedMessage>& messages, Predicate predicate) {
  bool any = false;
  for (auto next = messages.begin(); next != messages.end();) {
    UnexpectedMessage& message = *next++;
    if (!predicate(message)) continue;
    recycle(remove(message));
    any = true;
  }
  return any;
}

void Matcher::drop_all(IntrusiveList<UnexpectedMessage>& messages) {
  while (!messages.empty()) recycle(remove(messages.front()));
}

Matcher::~Matcher() { drop_all(unknown_context_queue_); }

void Matcher::add(Context& context) {
  const bool is_new = contexts_.emplace(context.context_id(), &context).second;
  TOCSIN_ASSERT(is_new);
  for (auto next = unknown_context_queue_.begin(); next != unknown_context_queue_.end();) {
    UnexpectedMessage& message = *next++;
    if (message.envelope.group != context.context_id()) continue;
    message.unlink();
    context.queues(message.envelope.match_class).unexpected.add(message);
  }
}

void Matcher::remove(Context& context) {
  contexts_.erase(context.context_id());
  last_removed_[removed_count_++ % last_removed_.size()] = context.context_id();
  recent_ = nullptr;
  for (Context::Queues& queues : context.queues_) drop_all(queues.unexpected.all());
}

bool Matcher::has_removed(ContextId context_id) const {
  return !contexts_.contains(context_id) &&
         (creations_.empty() || std::ranges::count(last_removed_, context_id) > 0);
}

Context* Matcher::context(ContextId context_id) const {
  const auto found = contexts_.find(context_id);
  return found == contexts_.end() ? nullptr : found->second;
}

std::unique_ptr<UnexpectedMessage> Matcher::remove(UnexpectedMessage& message) {
  message.unlink();
  unexpected_bytes_ -= footprint(message);
  return std::unique_ptr<UnexpectedMessage>(&message);
}

void Matcher::recycle(std::unique_ptr<UnexpectedMessage> message) {
  message->ListHook<Exposed>::unlink();
  if (bytes_spare_ + footprint(*message) > bytes_spare_max) return;
  bytes_spare_ += footprint(*message);
  spares_.push_back(std::move(message));
}

Receive* Matcher::match_or_enqueue(ProcessId sender, const Frame& envelope, ByteView payload) {
  if (recent_ == nullptr || recent_->context_id() != envelope.group)
    recent_ = context(envelope.group);
  if (recent_ == nullptr) {
    if (creations_.empty()) return nullptr;
    UnexpectedMessage& message = enqueue_unexpected(sender, envelope, payload);
    message.newest_creation = *creations_.rbegin();
    unknown_context_queue_.push_back(message);
    return nullptr;
  }
  Context::Queues& queues = recent_->queues(envelope.match_class);
  for (Receive& receive : queues.posted) {
    if (!receive.from_.matches(envelope.source, envelope.tag)) continue;
    receive.unlink();
    return &receive;
  }
  if (!queues.closed) queues.unexpected.add(enqueue_unexpected(sender, envelope, payload));
  if (envelope.group == mailbox_group) recent_->on_unexpected_message();
  return nullptr;
}

// The caller must put the message in a list, which then owns it.
UnexpectedMessage& Matcher::enqueue_unexpected(ProcessId sender, const Frame& envelope,
                                               ByteView payload) {
  std::unique_ptr<UnexpectedMessage> message;
  if (spares_.empty()) {
    message = std::make_unique<UnexpectedMessage>();
  } else {
    message = std::move(spares_.back());
    spares_.pop_back();
    bytes_spare_ -= footprint(*message);
  }
  message->envelope = envelope;
  message->sender = sender;
  message->payload.assign(payload.begin(), payload.end());
  unexpected_bytes_ += footprint(*message);
  if (envelope.exposed) exposed_.push_back(*message);
  return *message.release();
}

bool Matcher::convert_to_eager(ProcessId sender, std::uint32_t transfer, ByteView payload) {
  for (UnexpectedMessage& message : exposed_) {
    if (message.sender != sender || message.envelope.transfer != transfer) continue;
    if (message.envelope.size != payload.size()) return false;
    const std::size_t before = footprint(message);
    message.envelope.kind = FrameKind::eager;
    message.payload.assign(payload.begin(), payload.end());
    message.ListHook<Exposed>::unlink();
    // A message that a matched probe has claimed no longer counts against the budget.
    if (message.ListHook<UnexpectedMessage>::is_linked())
      unexpected_bytes_ += footprint(message) - before;
    break;
  }
  return true;
}

bool Matcher::cancel_rts(ProcessId sender, const Frame& rts) {
  const auto is_that_rts = [&](const UnexpectedMessage& message) {
    return message.sender == sender && message.envelope.kind == FrameKind::rts &&
           message.envelope.transfer == rts.transfer;
  };
  if (Context* known = context(rts.group)) {
    return drop_if(known->queues(rts.match_class).unexpected.all(), is_that_rts);
  }
  drop_if(unknown_context_queue_, is_that_rts);
  return true;
}

void Matcher::on_revoked(Context& context) {
  for (Context::Queues& queues : context.queues_) {
    queues.closed = true;
    while (!queues.posted.empty()) queues.posted.front().fail(Status::revocation());
    drop_all(queues.unexpected.all());
  }
}

void Matcher::on_members_failed(Context& context) {
  for (Context::Queues& queues : context.queues_) {
    for (auto next = queues.posted.begin(); next != queues.posted.end();) {
      Receive& receive = *next++;
      if (receive.from_.rank == any_source) continue;
      const ProcessId sender = context.process_at(receive.from_);
      if (context.engine().is_dead(sender)) receive.fail(Status::death_of(sender));
    }
  }
}

void Matcher::drop_messages_from(ProcessId sender) {
  const auto is_from_sender = [&](const UnexpectedMessage& message) {
    return message.sender == sender;
  };
  drop_if(unknown_context_queue_, is_from_sender);
  for (const auto& [context_id, context] : contexts_) {
    for (Context::Queues& queues : context->queues_) {
      drop_if(queues.unexpected.all(), is_from_sender);
    }
  }
}

void Matcher::end_creation(std::uint64_t request_id) {
  creations_.erase(request_id);
  drop_if(unknown_context_queue_, [&](const UnexpectedMessage& message) {
    return creations_.empty() || message.newest_creation < *creations_.begin();
  });
}

}  // namespace tocsin::messaging
