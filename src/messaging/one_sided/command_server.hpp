#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <optional>

#include "base/intrusive_list.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"
#include "messaging/engine/unexpected_message.hpp"
#include "messaging/one_sided/command.hpp"
#include "messaging/one_sided/reader_writer_lock.hpp"
#include "messaging/one_sided/staging_buffer.hpp"

namespace tocsin::messaging::one_sided {

// The target's side of command.hpp, for one origin. It runs under the library's lock, which makes
// every access atomic.
//
// A link between nodes writes data before it checks the checksum, so a put is staged until all of
// it has arrived. A change to a buffer that is being sent would look like corruption, so the reply
// to a get is a copy. Neither applies within a node, or under `--checksums off`. There a long
// contiguous put is transferred in place, and so is a get unless TCP carries it.
class CommandServer : public ListHook<CommandServer> {
 public:
  // `lock` is this process's lock in the window.
  CommandServer(Communicator& comm, int origin, ReaderWriterLock& lock);

  void accept(std::unique_ptr<UnexpectedMessage> batch);
  // Carries out commands until one has to wait. Returns whether there were any.
  bool advance();
  [[nodiscard]] bool is_idle() const { return batches_.empty() && replies_.empty(); }

 private:
  template <typename Transfer>
  struct Message {
    std::span<std::byte> allocate(std::size_t size) {
      return bytes = staging.emplace(size).bytes();
    }
    [[nodiscard]] bool has_succeeded() const { return transfer.done() && transfer.status().ok(); }

    std::optional<StagingBuffer> staging;  // None if `bytes` are the window's.
    std::span<std::byte> bytes;
    Transfer transfer;  // Last, so that it is destroyed before its buffer.
  };

  // These return false if the command must be tried again later.
  [[nodiscard]] bool execute(const Command& command, ByteView layout, ByteView data);
  [[nodiscard]] bool access(const Command& command, ByteView layout, ByteView data);
  [[nodiscard]] bool transfer_in_place(const Command& command);
  void confirm();
  void prepare_reply(const ConstBuffer& fetched);
  void send_reply();
  void retire_replies();

  Communicator& comm_;
  int origin_;
  ReaderWriterLock& lock_;
  std::optional<LockRequest> lock_request_;  // Of the next command.
  std::deque<Message<Receive>> batches_;     // The first's `bytes` begin at the next command.
  std::optional<Message<Receive>> data_;     // Of the next command.
  std::deque<Message<Send>> replies_;
  std::size_t reply_bytes_ = 0;
  bool is_replying_in_place_ = false;  // To the next command.
  DatatypeRef layout_;
};

}  // namespace tocsin::messaging::one_sided
