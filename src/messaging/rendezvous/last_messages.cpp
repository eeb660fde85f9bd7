#include "messaging/rendezvous/last_messages.hpp"

#include <string>

namespace tocsin::messaging {
namespace {

Mailbox::Words words_of(ContextId context) {
  return {std::to_string(context.id), std::to_string(context.epoch)};
}

ContextId context_of(const Mailbox::Words& words) {
  return {static_cast<std::uint32_t>(std::stoul(words.at(0))),
          static_cast<std::uint32_t>(std::stoul(words.at(1)))};
}

}  // namespace

LastMessages::LastMessages(Mailbox& mailbox) : mailbox_(mailbox) {
  mailbox.serve("finished?", [this](ProcessId sender, const Mailbox::Words& words) {
    unanswered_.push_back({sender, context_of(words), words.size() > 2});
    if (!is_linked()) mailbox_.engine().add(*this);
    advance();
  });
  mailbox.serve("finished", [this](ProcessId sender, const Mailbox::Words& words) {
    const auto asked = has_answered_.find(context_of(words));
    if (asked != has_answered_.end()) asked->second[sender] = true;
  });
}

void LastMessages::finish(Context& context) {
  context.mark_finished();
  advance();
}

void LastMessages::await(ContextId context, ProcessId peer,
                         const std::function<bool()>& is_needless) {
  Engine& engine = mailbox_.engine();
  if (has_answered_[context].emplace(peer, false).second) {
    Mailbox::Words words = words_of(context);
    if (engine.contexts().at(context)->is_known_to_all()) words.emplace_back("known to all");
    mailbox_.send(peer, "finished?", words);
  }
  engine.wait_until([&] {
    return has_answered_[context][peer] || engine.is_dead(peer) || engine.has_departed(peer) ||
           is_needless();
  });
}

bool LastMessages::has_finished(const Question& question) const {
  const Engine& engine = mailbox_.engine();
  if (mailbox_.has_closed(engine.self())) return true;
  const auto found = engine.contexts().find(question.context);
  if (found != engine.contexts().end()) return found->second->is_finished();
  return question.was_made_here || engine.has_destroyed(question.context);
}

void LastMessages::advance() {
  std::erase_if(unanswered_, [this](const Question& question) {
    if (!has_finished(question)) return false;
    mailbox_.send(question.asker, "finished", words_of(question.context));
    return true;
  });
  if (unanswered_.empty()) unlink();
}

}  // namespace tocsin::messaging
