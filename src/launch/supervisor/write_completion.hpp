#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <optional>

namespace tocsin::launch {

// Any stop makes a blocked write to a pipe or a socket return what it has done so far. A program
// with no signal handlers need not expect that, so a traced thread is made to write the rest first.
class WriteCompletion {
 public:
  // If the stopped `thread` is about to return from a short write, this resumes it with a call for
  // the next piece. It stops again on entering that call, and on leaving it.
  [[nodiscard]] static std::optional<WriteCompletion> begin(pid_t thread);

  enum class Step : std::uint8_t {
    running,  // The thread has been resumed.
    // In these it stays stopped, about to return from its own call with the sum of the counts.
    piece_written,
    cut_short,
  };
  // Call it at each of those stops, and at any other that comes first.
  [[nodiscard]] Step on_stop(bool is_at_call);

 private:
  WriteCompletion(pid_t thread, const user_regs_struct& registers, std::uint64_t piece_size)
      : thread_(thread), registers_(registers), piece_size_(piece_size) {}

  pid_t thread_;
  user_regs_struct registers_;  // As the program's own call left them.
  std::uint64_t piece_size_;
  bool has_entered_ = false;
};

}  // namespace tocsin::launch
