#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/intrusive_list.hpp"
#include "messaging/engine/frame.hpp"
#include "messaging/engine/match_key.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

class Context;
class Peer;
struct UnexpectedMessage;

// Receives contiguous bytes.
class Receive : public Request, public ListHook<Receive> {
 public:
  Receive() = default;
  // Destroy a pending receive before its buffer, which a network card may be writing.
  ~Receive() override { cancel_get(); }

  // The receive may be done on return. It can be started again once it is done.
  void start(Context& context, const MatchKey& from, std::span<std::byte> buffer);
  // Receives a message that `claim` returned, as MPI_Mrecv does.
  void start(Context& context, std::unique_ptr<UnexpectedMessage> message,
             std::span<std::byte> buffer);
  void cancel() override;
  [[nodiscard]] std::vector<ProcessId> partners() const override;
  [[nodiscard]] const ProcessId* stalled_by() const override;
  [[nodiscard]] const MatchKey& source() const { return from_; }

 protected:
  // For the destructor of a derived class that owns the buffer.
  void cancel_get();
  // Called when the buffer holds the message, just before the request is done, for unpacking.
  virtual void on_received(std::size_t /*size*/) {}
  // Called earlier, for some long messages, each time the buffer holds the first `size` bytes.
  virtual void on_payload_written(std::size_t /*size*/) {}

 private:
  friend class Matcher;
  friend class Peer;

  void prepare(Context& context, const MatchKey& from, std::span<std::byte> buffer);
  void take(std::unique_ptr<UnexpectedMessage> message);
  void receive_eager(const Frame& envelope, ByteView payload);
  // Records the matched envelope, and trims the buffer to the part that will be written.
  void match(const Frame& envelope);
  // The part of the buffer that is still to be written.
  [[nodiscard]] std::span<std::byte> room() const { return buffer_.subspan(bytes_received_); }
  void finish();
  void fail(Status why);

  Context* context_ = nullptr;
  Peer* rdma_peer_ = nullptr;  // Set while that peer's link is filling the buffer by RDMA.
  MatchKey from_;              // After matching, the message's actual source and tag.
  std::span<std::byte> buffer_;
  bool matched_ = false;
  FailureKind misfit_ = FailureKind::none;  // Of the matched message.
  std::uint32_t transfer_ = 0;
  std::size_t bytes_received_ = 0;
};

// The status that a receive would have now, or nothing if it would block. Makes no progress.
[[nodiscard]] std::optional<Status> probe(Context& context, const MatchKey& from);

// Waits for a message, and resizes `bytes` to hold it.
[[nodiscard]] Status receive_any_length(Context& context, const MatchKey& from, Bytes& bytes);

// Takes the message that `probe` has just found, so that no other receive can match it.
[[nodiscard]] std::unique_ptr<UnexpectedMessage> claim(Context& context, const MatchKey& from);

}  // namespace tocsin::messaging
