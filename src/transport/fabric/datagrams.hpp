// The interface that links need from a fabric. Tests substitute one that loses, duplicates and
// reorders datagrams.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/wire.hpp"

namespace tocsin::transport {

// The eager limit of the verbs and TCP providers. A longer message uses their rendezvous protocol,
// which leaks a receive buffer if the sender dies halfway.
inline constexpr std::size_t datagram_max = std::size_t{16} << 10;

// No call blocks.
class Datagrams {
 public:
  using Address = std::uint64_t;
  // Passed back to `Handler::on_sent` when a send completes.
  struct SendId {
    std::uint64_t link = 0;
    std::uint64_t packet = 0;
  };

  // These must not call back into the fabric.
  class Handler {
   public:
    // The sender is not authenticated. The bytes are valid only during the call.
    virtual void on_datagram(ByteView datagram) = 0;
    virtual void on_sent(SendId send_id, bool succeeded) = 0;

   protected:
    ~Handler() = default;
  };

  Datagrams() = default;
  Datagrams(const Datagrams&) = delete;
  Datagrams& operator=(const Datagrams&) = delete;
  virtual ~Datagrams() = default;

  // What a peer must `resolve` to send here.
  [[nodiscard]] virtual Bytes name() const = 0;
  [[nodiscard]] virtual std::optional<Address> resolve(ByteView name) = 0;

  // Copies the datagram, or returns false if the provider is full or is still connecting. Any
  // other error is reported to `Handler::on_sent`.
  [[nodiscard]] virtual bool send(Address peer, ByteView datagram, SendId send_id) = 0;
  // Reports one batch of completions. Returns whether there were any.
  virtual bool poll(Handler& handler) = 0;

  // Becomes readable when `poll` has work. It is -1 if the provider has no wait descriptor.
  [[nodiscard]] virtual int descriptor() const = 0;
  // If this is false, `descriptor` may miss some work, so a sleeper must wake often and poll.
  [[nodiscard]] virtual bool signals_arrivals() const { return descriptor() >= 0; }
  // Returns false if `poll` has work already.
  [[nodiscard]] virtual bool prepare_to_sleep() = 0;
};

}  // namespace tocsin::transport
