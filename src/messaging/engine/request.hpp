#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::messaging {

inline constexpr int any_source = -1;
inline constexpr int any_tag = -1;

enum class FailureKind : std::uint8_t {
  none,
  process_failed,
  revoked,
  truncated,           // The message was longer than the buffer, which holds its beginning.
  out_of_context_ids,  // No context id was left for a new communicator.
  no_such_port,        // MPI_Comm_accept or MPI_Comm_connect named a port that is not open.
  mismatched,          // The ranks of a collective gave arguments that do not go together.
  member_has_left,     // A process that a call needs is finalizing, or exiting.
};

// How an operation ended.
struct Status {
  FailureKind failure = FailureKind::none;
  ProcessId failed{};  // With FailureKind::process_failed: the dead process.
  bool cancelled = false;

  // Of the message, for receives and probes.
  int source = any_source;
  int tag = any_tag;
  std::size_t size = 0;  // In bytes.

  [[nodiscard]] static Status revocation() { return {.failure = FailureKind::revoked}; }
  [[nodiscard]] static Status death_of(ProcessId process) {
    return {.failure = FailureKind::process_failed, .failed = process};
  }
  [[nodiscard]] bool ok() const { return failure == FailureKind::none; }
  [[nodiscard]] bool is_fault() const {
    return failure == FailureKind::revoked || failure == FailureKind::process_failed;
  }
};

// An operation that the engine's progress completes. The caller that starts it owns it, on the
// stack or elsewhere. Once it is done or destroyed, its buffers are not accessed again.
class Request {
 public:
  Request() = default;
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  virtual ~Request() = default;

  [[nodiscard]] bool done() const { return done_; }
  [[nodiscard]] const Status& status() const { return status_; }

  // Tries to cancel the operation, as MPI_Cancel does. The status says whether that succeeded.
  virtual void cancel() {}
  // Cancels every transfer of it that has no match, even if the others have gone through.
  virtual void give_up() { cancel(); }
  // For a send or a receive that may still lack its match: the processes that could provide that.
  [[nodiscard]] virtual std::vector<ProcessId> partners() const { return {}; }

  // A long message within a node goes faster if both ends work on it, as a stream through their
  // ring, than if the receiver copies it alone. A caller that will make progress until the request
  // is done may offer that, for a request of which `may_stream` is true.
  [[nodiscard]] virtual bool may_stream() const { return false; }
  virtual void offer_to_stream() const {}

  // For a receive from any source: a dead process that might have been the sender, or null. The
  // request stays pending (MPIX_ERR_PROC_FAILED_PENDING). Acknowledging the failure clears this.
  [[nodiscard]] virtual const ProcessId* stalled_by() const { return nullptr; }

  // How many requests of this process have failed. A caller that waits for many requests need
  // search them for a failure only when this has grown.
  [[nodiscard]] static std::size_t failure_count() { return failure_count_; }

 protected:
  void complete(const Status& status = {}) {
    if (!status.ok()) ++failure_count_;
    status_ = status;
    done_ = true;
  }
  // For a request that is used more than once.
  void reopen() { done_ = false; }

 private:
  static inline std::size_t failure_count_ = 0;  // The engine's lock guards it.

  Status status_;
  bool done_ = false;
};

// For an operation that has ended by the time that it gets a request.
class FinishedRequest final : public Request {
 public:
  explicit FinishedRequest(const Status& status = {}) { complete(status); }
};

}  // namespace tocsin::messaging
