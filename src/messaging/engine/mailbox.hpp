#pragma once

#include <unordered_map>

#include "base/intrusive_list.hpp"
#include "messaging/engine/address.hpp"
#include "messaging/engine/message.hpp"

namespace tocsin::messaging {

// The messages of one lane that came before their receives, oldest first.
//
// They are also listed by source. Workers that report to one rank, or the leaves in a loop of
// reductions, run far ahead of each other, and the foremost would otherwise lengthen every search.
class Mailbox {
 public:
  void add(Message& message) {
    all_.push_back(message);
    by_source_[message.envelope.source].push_back(message);
  }

  // The oldest that fits, or null.
  [[nodiscard]] Message* find(const Address& from) {
    if (all_.empty()) return nullptr;
    return from.rank == any_source ? search(all_, from) : search(by_source_[from.rank], from);
  }

  // A message leaves by `Message::unlink`.
  [[nodiscard]] IntrusiveList<Message>& all() { return all_; }

 private:
  static Message* search(auto& messages, const Address& from) {
    for (Message& message : messages) {
      if (from.admits(message.envelope.source, message.envelope.tag)) return &message;
    }
    return nullptr;
  }

  IntrusiveList<Message> all_;
  std::unordered_map<int, IntrusiveList<Message, BySource>> by_source_;
};

}  // namespace tocsin::messaging
