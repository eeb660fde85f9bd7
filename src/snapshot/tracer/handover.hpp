#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include "base/descriptor.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::files {

// Does the work of pidfd_getfd(2), which came with Linux 5.6. A thread that is stopped at a trap
// makes three calls in place of its own: `socket`, `sendmsg` with SCM_RIGHTS, and `close`. Its
// signals are blocked meanwhile, so that no checkpoint finds the socket.
class Handover {
 public:
  // `call` is the thread's own. Throws Error.
  Handover(pid_t thread, const user_regs_struct& call, int descriptor);

  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] bool is_over() const { return next_.number == 0; }
  [[nodiscard]] const image::SystemCall& next_call() const { return next_; }
  void on_returned(long result);
  // Once it is over. Empty if the process has no descriptor to spare, or a network of its own.
  [[nodiscard]] Descriptor take_copy(pid_t process) const;

 private:
  pid_t thread_;
  int descriptor_;
  Descriptor receiver_;
  std::uint64_t message_address_;
  std::uint64_t signal_mask_ = 0;
  image::SystemCall next_;
};

}  // namespace tocsin::snapshot::files
