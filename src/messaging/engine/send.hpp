#pragma once

#include <cstdint>

#include "base/intrusive_list.hpp"
#include "base/wire.hpp"
#include "messaging/engine/frame.hpp"
#include "messaging/engine/match_key.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

class Context;
class Peer;

enum class SendMode : std::uint8_t {
  standard,
  blocking,     // The caller will make progress until it is done. See `Request::may_stream`.
  one_of_many,  // A get is preferred: eager copies for many receivers would overflow the cache.
  pipelined,    // Too long for eager, and `Send::produce` has yet to write the data.
  synchronous,  // Not done until a receive has matched it.
  notice,       // A few bytes, eager even to a throttled peer. The caller bounds their number.
};

// Sends contiguous bytes. Once it is done, delivery needs no further MPI call by this process. If
// it is destroyed sooner, the matching receive may hang until a revoke or a death.
class Send : public Request, public ListHook<Send> {
 public:
  Send() = default;
  ~Send() override;

  // The send may be done on return. It can be started again once it is done.
  void start(Context& context, const MatchKey& to, ByteView data,
             SendMode mode = SendMode::standard);
  // The same, to a process that need not be a member. `to.rank` is ignored.
  void start(Context& context, ProcessId receiver, const MatchKey& to, ByteView data,
             SendMode mode = SendMode::standard);
  void cancel() override;
  [[nodiscard]] std::vector<ProcessId> partners() const override;
  [[nodiscard]] bool may_stream() const override;
  void offer_to_stream() const override;
  // Whether the send is waiting for the agents to open the link to the receiver.
  [[nodiscard]] bool awaits_first_contact() const;

 protected:
  // For a pipelined send: writes the next part, while the receiver handles the previous one.
  virtual void produce(std::size_t /*offset*/, std::size_t /*size*/) {}

 private:
  friend class Peer;

  // Produces at least `least` bytes of `unsent_`, or all of it, and returns the part that is ready.
  ByteView ready_part(std::size_t least);

  Peer* peer_ = nullptr;  // Set while the send is in progress.
  Frame envelope_;
  ByteView unsent_;
  std::size_t sent_ = 0;
  std::size_t produced_ = 0;
  transport::Link::SendPosition send_position_ = 0;  // Of the last frame sent.
  SendMode mode_ = SendMode::standard;
};

// A short cut for a standard point-to-point send, which needs no Send if the message fits in a link
// within the node right now. Returns false, and does nothing, if it does not.
// `Engine::confirm_wakeups` must follow.
[[nodiscard]] bool send_at_once(Context& context, int rank, int tag, ByteView data);

}  // namespace tocsin::messaging
