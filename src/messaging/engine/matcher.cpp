#include "messaging/engine/matcher.hpp"

#include <utility>

#include "base/error.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {
namespace {

constexpr std::size_t bytes_spare_max = std::size_t{1} << 20;

std::size_t footprint(const Message& message) {
  constexpr std::size_t allocator_overhead = 48;
  return sizeof(Message) + message.payload.capacity() + allocator_overhead;
}

}  // namespace

template <typename Predicate>
bool Matcher::drop_if(IntrusiveList<Message>& messages, Predicate predicate) {
  bool any = false;
  for (auto next = messages.begin(); next != messages.end();) {
    Message& message = *next++;
    if (!predicate(message)) continue;
    recycle(remove(message));
    any = true;
  }
  return any;
}

void Matcher::drop_all(IntrusiveList<Message>& messages) {
  while (!messages.empty()) recycle(remove(messages.front()));
}

Matcher::~Matcher() { drop_all(strays_); }

void Matcher::add(Context& context) {
  const bool is_new = contexts_.emplace(context.key(), &context).second;
  TOCSIN_ASSERT(is_new);
  for (auto next = strays_.begin(); next != strays_.end();) {
    Message& message = *next++;
    if (message.envelope.group != context.key()) continue;
    message.unlink();
    context.queues(message.envelope.lane).unexpected.add(message);
  }
}

void Matcher::remove(Context& context) {
  contexts_.erase(context.key());
  recent_ = nullptr;
  for (Context::Queues& queues : context.lanes_) drop_all(queues.unexpected.all());
}

Context* Matcher::context(GroupKey key) const {
  const auto found = contexts_.find(key);
  return found == contexts_.end() ? nullptr : found->second;
}

Message* Matcher::find(Context& context, const Address& from) {
  return context.queues(from.lane).unexpected.find(from);
}

void Matcher::post(Receive& receive) {
  receive.context_->queues(receive.from_.lane).posted.push_back(receive);
}

std::unique_ptr<Message> Matcher::remove(Message& message) {
  message.unlink();
  bytes_kept_ -= footprint(message);
  return std::unique_ptr<Message>(&message);
}

void Matcher::recycle(std::unique_ptr<Message> message) {
  message->Listed<Shown>::unlink();
  if (bytes_spare_ + footprint(*message) > bytes_spare_max) return;
  bytes_spare_ += footprint(*message);
  spares_.push_back(std::move(message));
}

Receive* Matcher::match_or_keep(ProcessId sender, const Frame& envelope, ByteView payload) {
  if (recent_ == nullptr || recent_->key() != envelope.group) recent_ = context(envelope.group);
  if (recent_ == nullptr) {
    if (creations_.empty()) return nullptr;
    Message& stray = keep(sender, envelope, payload);
    stray.newest_creation = *creations_.rbegin();
    strays_.push_back(stray);
    return nullptr;
  }
  Context::Queues& queues = recent_->queues(envelope.lane);
  for (Receive& receive : queues.posted) {
    if (!receive.from_.admits(envelope.source, envelope.tag)) continue;
    receive.unlink();
    return &receive;
  }
  if (!queues.closed) queues.unexpected.add(keep(sender, envelope, payload));
  return nullptr;
}

// The list that the message joins owns it.
Message& Matcher::keep(ProcessId sender, const Frame& envelope, ByteView payload) {
  std::unique_ptr<Message> message;
  if (spares_.empty()) {
    message = std::make_unique<Message>();
  } else {
    message = std::move(spares_.back());
    spares_.pop_back();
    bytes_spare_ -= footprint(*message);
  }
  message->envelope = envelope;
  message->sender = sender;
  message->payload.assign(payload.begin(), payload.end());
  bytes_kept_ += footprint(*message);
  if (envelope.shown != 0) shown_.push_back(*message);
  return *message.release();
}

bool Matcher::give_body(ProcessId sender, std::uint32_t transfer, ByteView body) {
  for (Message& message : shown_) {
    if (message.sender != sender || message.envelope.transfer != transfer) continue;
    if (message.envelope.size != body.size()) return false;
    const std::size_t before = footprint(message);
    message.envelope.kind = FrameKind::whole;
    message.payload.assign(body.begin(), body.end());
    message.Listed<Shown>::unlink();
    // One that a matching probe has claimed is the program's.
    if (message.Listed<Message>::is_linked()) bytes_kept_ += footprint(message) - before;
    break;
  }
  return true;
}

bool Matcher::retract(ProcessId sender, const Frame& offer) {
  const auto is_the_offer = [&](const Message& message) {
    return message.sender == sender && message.envelope.kind == FrameKind::offer &&
           message.envelope.transfer == offer.transfer;
  };
  if (Context* known = context(offer.group)) {
    return drop_if(known->queues(offer.lane).unexpected.all(), is_the_offer);
  }
  drop_if(strays_, is_the_offer);
  return true;
}

void Matcher::close(Context& context, Lane lane) {
  context.queues(lane).closed = true;
  drop_all(context.queues(lane).unexpected.all());
}

void Matcher::on_revoked(Context& context) {
  for (Context::Queues& queues : context.lanes_) {
    queues.closed = true;
    while (!queues.posted.empty()) queues.posted.front().fail(Status::revocation());
    drop_all(queues.unexpected.all());
  }
}

void Matcher::on_members_failed(Context& context) {
  for (Context::Queues& queues : context.lanes_) {
    for (auto next = queues.posted.begin(); next != queues.posted.end();) {
      Receive& receive = *next++;
      if (receive.from_.rank == any_source) continue;
      const ProcessId sender = context.process_at(receive.from_);
      if (context.engine().is_dead(sender)) receive.fail(Status::death_of(sender));
    }
  }
}

void Matcher::drop_messages_from(ProcessId sender) {
  const auto is_from_sender = [&](const Message& message) { return message.sender == sender; };
  drop_if(strays_, is_from_sender);
  for (const auto& [key, context] : contexts_) {
    for (Context::Queues& queues : context->lanes_) {
      drop_if(queues.unexpected.all(), is_from_sender);
    }
  }
}

void Matcher::end_creation(std::uint64_t ticket) {
  creations_.erase(ticket);
  drop_if(strays_, [&](const Message& stray) {
    return creations_.empty() || stray.newest_creation < *creations_.begin();
  });
}

}  // namespace tocsin::messaging
