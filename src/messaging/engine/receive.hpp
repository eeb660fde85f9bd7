#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "base/intrusive_list.hpp"
#include "messaging/engine/address.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

class Context;
class Message;

// Receives contiguous bytes.
class Receive : public Request, public Listed<Receive> {
 public:
  Receive() = default;
  ~Receive() override;

  // It may be done on return, and may be started again whenever it is done.
  void start(Context& context, Address from, std::span<std::byte> buffer);
  // Receives what `claim` took.
  void start(Context& context, std::unique_ptr<Message> message, std::span<std::byte> buffer);
  void cancel() override;
  [[nodiscard]] std::optional<ProcessId> stalled_by() const override;

 protected:
  // Called when the buffer holds the message, just before the request is done: a time to unpack.
  virtual void on_received(std::size_t /*size*/) {}
};

// What a receive would match now, or why it would fail; nothing if it would wait. No progress.
[[nodiscard]] std::optional<Status> probe(Context& context, Address from);

// Takes the message that `probe` has just found, so that no other receive can match it.
[[nodiscard]] std::unique_ptr<Message> claim(Context& context, Address from);

}  // namespace tocsin::messaging
