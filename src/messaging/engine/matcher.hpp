#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/intrusive_list.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/message.hpp"

namespace tocsin::messaging {

// Brings messages and receives together, in the order of each, and holds whichever came first.
class Matcher {
 public:
  // Beyond this many bytes of messages waiting for their receives, senders are throttled.
  static constexpr std::size_t budget = std::size_t{64} << 20;

  Matcher() = default;
  Matcher(const Matcher&) = delete;
  Matcher& operator=(const Matcher&) = delete;
  ~Matcher();

  // A new context gets the messages that came ahead of it.
  void add(Context& context);
  void remove(Context& context);
  [[nodiscard]] Context* context(GroupKey key) const;
  [[nodiscard]] const std::unordered_map<GroupKey, Context*>& contexts() const { return contexts_; }

  // For a receive: the oldest message that fits, and a place to wait if there is none.
  [[nodiscard]] static Message* find(Context& context, const Address& from);
  static void post(Receive& receive);
  [[nodiscard]] std::unique_ptr<Message> remove(Message& message);
  void recycle(std::unique_ptr<Message> message);

  // For a message: takes the oldest receive that fits, or else keeps or drops the message.
  [[nodiscard]] Receive* match_or_keep(ProcessId sender, const Frame& envelope, ByteView payload);
  // Makes a whole message of an offer, if that is kept or claimed. Returns false if the sizes
  // differ.
  [[nodiscard]] bool give_body(ProcessId sender, std::uint32_t transfer, ByteView body);
  // Drops an offer. Returns false if a receive has matched it.
  bool retract(ProcessId sender, const Frame& offer);

  // Whether senders should be throttled. After a yes, `has_recovered` says once when to stop.
  [[nodiscard]] bool exceeds_budget() {
    overdrawn_ |= bytes_kept_ > budget;
    return bytes_kept_ > budget;
  }
  [[nodiscard]] bool has_recovered() {
    return overdrawn_ && bytes_kept_ < budget / 2 && std::exchange(overdrawn_, false);
  }

  void close(Context& context, Lane lane);
  void on_revoked(Context& context);
  // Fails the receives that name a sender who is dead.
  static void on_members_failed(Context& context);
  void drop_messages_from(ProcessId sender);

  // A message for an unknown group is for one that is being made here, or for one that is gone.
  // It is kept until every creation that began before it arrived has ended.
  void begin_creation(std::uint64_t ticket) { creations_.insert(ticket); }
  void end_creation(std::uint64_t ticket);

 private:
  Message& keep(ProcessId sender, const Frame& envelope, ByteView payload);
  // Returns whether it dropped any.
  template <typename Predicate>
  bool drop_if(IntrusiveList<Message>& messages, Predicate predicate);
  void drop_all(IntrusiveList<Message>& messages);

  std::unordered_map<GroupKey, Context*> contexts_;
  Context* recent_ = nullptr;  // That of the last message, and most likely of the next.
  std::set<std::uint64_t> creations_;
  IntrusiveList<Message> strays_;
  IntrusiveList<Message, Shown> shown_;  // The offers that a body may yet follow.
  std::size_t bytes_kept_ = 0;
  bool overdrawn_ = false;
  // Used messages, so that a steady exchange allocates nothing.
  std::vector<std::unique_ptr<Message>> spares_;
  std::size_t bytes_spare_ = 0;
};

}  // namespace tocsin::messaging
