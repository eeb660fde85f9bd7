#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot {

// A call that goes on with the transfer from which a stopped thread is about to return. Empty if
// the transfer is whole, or is one that may be short anyway (image/short_transfer.hpp).
[[nodiscard]] std::optional<image::SystemCall> rest_of_cut_transfer(pid_t thread,
                                                                    const user_regs_struct& r);

// Any stop makes a long transfer, such as a write to a full pipe or a `sendfile`, return what it
// has done so far. A program with no signal handlers need not expect that, so the thread is made to
// transfer the rest first. This is for a thread that is traced only for a moment, with
// PTRACE_O_TRACESYSGOOD. Under --protect, CutTransfers does the same.
class TransferCompletion {
 public:
  // If the stopped `thread` is about to return from a short transfer, this resumes it with a call
  // for the next piece. It stops again on entering that call, and on leaving it.
  [[nodiscard]] static std::optional<TransferCompletion> begin(pid_t thread);

  enum class Step : std::uint8_t {
    running,  // The thread has been resumed.
    // In these it stays stopped, about to return from its own call with the sum of the counts.
    piece_done,
    cut_short,
  };
  // Call it at each of those stops, and at any other that comes first.
  [[nodiscard]] Step on_stop(bool is_at_call);

 private:
  TransferCompletion(pid_t thread, const user_regs_struct& registers)
      : thread_(thread), registers_(registers) {}

  pid_t thread_;
  user_regs_struct registers_;  // As the program's own call left them.
  bool has_entered_ = false;
};

}  // namespace tocsin::snapshot
