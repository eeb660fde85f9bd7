#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/intrusive_list.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/unexpected_message.hpp"

namespace tocsin::messaging {

// MPI's message matching: pairs arriving messages with posted receives, oldest first, and manages
// the memory of the unexpected queues.
class Matcher {
 public:
  // Senders are throttled when the unexpected messages take more memory than this.
  static constexpr std::size_t budget = std::size_t{64} << 20;

  Matcher() = default;
  Matcher(const Matcher&) = delete;
  Matcher& operator=(const Matcher&) = delete;
  ~Matcher();

  // A new context receives the messages that arrived before it existed.
  void add(Context& context);
  void remove(Context& context);
  // For a context that another member has. False if this process may yet be creating it.
  [[nodiscard]] bool has_removed(ContextId context_id) const;
  [[nodiscard]] Context* context(ContextId context_id) const;
  [[nodiscard]] const std::unordered_map<ContextId, Context*>& contexts() const {
    return contexts_;
  }

  [[nodiscard]] std::unique_ptr<UnexpectedMessage> remove(UnexpectedMessage& message);
  void recycle(std::unique_ptr<UnexpectedMessage> message);
  void drop_all(IntrusiveList<UnexpectedMessage>& messages);

  // Takes the oldest posted receive that matches. If there is none, queues or drops the message.
  [[nodiscard]] Receive* match_or_enqueue(ProcessId sender, const Frame& envelope,
                                          ByteView payload);
  // Turns a queued or claimed RTS into an eager message. Returns false if the sizes differ.
  [[nodiscard]] bool convert_to_eager(ProcessId sender, std::uint32_t transfer, ByteView payload);
  // Drops a queued RTS. Returns false if a receive has already matched it.
  bool cancel_rts(ProcessId sender, const Frame& rts);

  // Whether senders should be throttled. After that, `has_recovered` is true once, when they may be
  // unthrottled.
  [[nodiscard]] bool exceeds_budget() {
    over_budget_ |= unexpected_bytes_ > budget;
    return unexpected_bytes_ > budget;
  }
  [[nodiscard]] bool has_recovered() {
    return over_budget_ && unexpected_bytes_ < budget / 2 && std::exchange(over_budget_, false);
  }

  void on_revoked(Context& context);
  // Fails the posted receives whose source is dead.
  static void on_members_failed(Context& context);
  void drop_messages_from(ProcessId sender);

  // A message with an unknown context id is for a communicator that is still being created here, or
  // for one that has been freed. It is kept until every creation that began before it arrived has
  // ended.
  void begin_creation(std::uint64_t request_id) { creations_.insert(request_id); }
  void end_creation(std::uint64_t request_id);

 private:
  UnexpectedMessage& enqueue_unexpected(ProcessId sender, const Frame& envelope, ByteView payload);
  // Returns whether it dropped any.
  template <typename Predicate>
  bool drop_if(IntrusiveList<UnexpectedMessage>& messages, Predicate predicate);

  std::unordered_map<ContextId, Context*> contexts_;
  Context* recent_ = nullptr;  // The last message's context, and probably the next one's.
  std::array<ContextId, 256> last_removed_{};  // A ring.
  std::size_t removed_count_ = 0;
  std::set<std::uint64_t> creations_;
  IntrusiveList<UnexpectedMessage> unknown_context_queue_;
  // Unexpected RTSs that offer a single-copy get. The sender may stop waiting for the get and send
  // the data eagerly; `convert_to_eager` then finds the RTS here.
  IntrusiveList<UnexpectedMessage, Exposed> exposed_;
  std::size_t unexpected_bytes_ = 0;
  bool over_budget_ = false;
  // A free list, so that a steady exchange allocates nothing.
  std::vector<std::unique_ptr<UnexpectedMessage>> spares_;
  std::size_t bytes_spare_ = 0;
};

}  // namespace tocsin::messaging
