#include "messaging/rendezvous/mailbox.hpp"

#include <algorithm>
#include <utility>

#include "base/wire.hpp"

namespace tocsin::messaging {
namespace {

// Every process is rank 0 of its own copy of the context, so all messages have this envelope.
constexpr MatchKey envelope{};

}  // namespace

Mailbox::Mailbox(Engine& engine)
    : Context(engine, mailbox_group, std::make_shared<std::vector<ProcessId>>(1, engine.self()),
              0) {
  serve("watch", [this](ProcessId sender, const Words&) {
    watchers_.insert(sender);
    if (has_closed(this->engine().self())) close();
  });
  serve("closed", [this](ProcessId sender, const Words&) { closed_.insert(sender); });
}

void Mailbox::close() {
  closed_.insert(engine().self());
  for (const ProcessId watcher : std::exchange(watchers_, {})) send(watcher, "closed");
}

void Mailbox::watch(ProcessId process) {
  if (watched_.insert(process).second) send(process, "watch");
}

void Mailbox::send(ProcessId receiver, const std::string& topic, const Words& words) {
  if (engine().has_departed(receiver)) return;
  Words with_topic = words;
  with_topic.push_back(topic);
  auto& sent = outgoing_.emplace_back(receiver, wire::encode(with_topic));
  sent.transfer.start(*this, receiver, envelope, sent.bytes);
  if (!is_linked()) engine().add(*this);
}

Status Mailbox::receive(ProcessId sender, const std::string& topic, Words& words,
                        const Interruption& interruption) {
  std::optional<Status> status;
  engine().wait_until([&] {
    if (status) return true;
    const auto found = std::ranges::find_if(
        inbox_, [&](const Message& each) { return each.sender == sender && each.topic == topic; });
    if (found != inbox_.end()) {
      words = std::move(found->words);
      inbox_.erase(found);
      status.emplace();
    } else if (engine().is_dead(sender) || engine().has_departed(sender)) {
      status = Status::death_of(sender);
    } else if (interruption) {
      status = interruption();
    }
    return status.has_value();
  });
  return *status;
}

void Mailbox::on_unexpected_message() {
  if (!is_linked()) engine().add(*this);
}

void Mailbox::advance() {
  // A handler may send to this very process, so go on until nothing more arrives.
  for (bool has_delivered = true; has_delivered;) {
    while (std::unique_ptr<UnexpectedMessage> message = claim(*this, envelope)) {
      auto& received = incoming_.emplace_back(message->sender, Bytes(message->envelope.size));
      received.transfer.start(*this, std::move(message), received.bytes);
    }
    has_delivered = 0 < incoming_.remove_if([this](const InFlight<Receive>& received) {
      if (!received.transfer.done()) return false;
      if (received.transfer.status().ok()) deliver(received.peer, received.bytes);
      return true;
    });
  }
  outgoing_.remove_if([](const InFlight<Send>& sent) { return sent.transfer.done(); });
  if (incoming_.empty() && outgoing_.empty()) unlink();
}

void Mailbox::deliver(ProcessId sender, ByteView bytes) {
  Words words = wire::decode<Words>(bytes).value();
  std::string topic = std::move(words.back());
  words.pop_back();
  if (const auto handler = handlers_.find(topic); handler != handlers_.end()) {
    handler->second(sender, words);
  } else {
    inbox_.push_back({sender, std::move(topic), std::move(words)});
  }
}

}  // namespace tocsin::messaging
