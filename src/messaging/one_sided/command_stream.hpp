#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>

#include "base/intrusive_list.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"
#include "messaging/one_sided/command.hpp"

namespace tocsin::messaging::one_sided {

// The origin's side of command.hpp, for one target. Commands are numbered from 1.
class CommandStream : public ListHook<CommandStream> {
 public:
  using Number = std::uint64_t;

  CommandStream(Communicator& comm, int rank) : comm_(comm), rank_(rank) {}

  // As `Window::start`.
  std::shared_ptr<Request> start(const Access& access);
  // The target confirms this command when it grants the lock.
  void lock(LockMode mode);
  void unlock(LockMode mode);
  // Makes sure that every command so far will be confirmed, and sends them.
  void request_confirmation();

  [[nodiscard]] Number issued() const { return issued_; }
  [[nodiscard]] Number confirmed() const { return confirmed_; }
  // Whether the commands up to `last` have finished with the program's buffers.
  [[nodiscard]] bool has_released(Number last) const;
  // How many transfers are in progress.
  [[nodiscard]] std::size_t backlog() const {
    return batches_.size() + data_.size() + replies_.size();
  }

  // Sends the open batch, and retires the transfers that have succeeded.
  void advance();
  // Ends every transfer, and fails the requests.
  void abandon(const Status& failure);

 private:
  // An access that needs the program's buffers after `start` has returned.
  struct Operation final : Request {
    using Request::complete;

    SendBytes data;
    ReceiveBytes result;
    std::size_t result_size = 0;
    std::size_t transfers_left = 0;
  };
  // In these, the transfer comes last, so that it is destroyed before its buffer.
  template <typename Transfer>
  struct Pending {
    Number number = 0;
    std::shared_ptr<Operation> operation;  // Null for the reply to a lock or a flush.
    Transfer transfer;
  };
  struct Batch {
    Bytes bytes;
    Send transfer;
  };

  void issue(const Command& command, ByteView layout, ByteView data, std::span<std::byte> result,
             const std::shared_ptr<Operation>& operation);
  void issue_with_reply(const Command& command);
  void append(const Command& command, ByteView layout = {}, ByteView data = {});
  void send_batch();
  template <typename Transfer>
  Transfer& add(std::deque<Pending<Transfer>>& queue, const std::shared_ptr<Operation>& operation);
  // Returns the number of the last command retired, or 0.
  template <typename Transfer>
  static Number retire(std::deque<Pending<Transfer>>& queue);

  Communicator& comm_;
  int rank_;
  Bytes open_batch_;
  std::deque<Batch> batches_;
  std::deque<Pending<Send>> data_;
  std::deque<Pending<Receive>> replies_;
  DatatypeRef layout_;  // The last derived type sent, which the target keeps.
  Number issued_ = 0;
  Number confirmed_ = 0;
};

}  // namespace tocsin::messaging::one_sided
