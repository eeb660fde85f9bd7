// Hides the park signal from the system call that it interrupts.
//
// SA_RESTART covers only some calls. A sleep, or any wait with a timeout, fails with EINTR instead,
// and starting it again would never end if checkpoints came more often than it lasts. So the signal
// handler finishes the call itself, and returns its result to the program.
//
// | The call                        | In the same process   | After a restore                    |
// |---------------------------------|-----------------------|------------------------------------|
// | sleep, select, ppoll, deadlines | ends on time          | gets the time that it had left     |
// | epoll_wait, sigtimedwait        | the same, since the tracer has noted when it began         |
// | usleep, poll, a relative futex  | ends on time, by the  | gets its whole timeout, less the   |
// |                                 | kernel's restart block| time since its first checkpoint    |
// | SO_RCVTIMEO, SO_SNDTIMEO        | the timeout counts from the call's first checkpoint        |
#pragma once

#include <ucontext.h>

#include <csignal>
#include <cstdint>

#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {

// What the tracer saw of the thread, which it passes on in the signal's `si_errno`. In `si_pid` it
// passes the milliseconds that the call had waited, if it has noted its start, or the size of a
// copy (short_transfer.hpp).
struct Interruption {
  enum class Kind : std::int16_t {
    none,       // The thread was in no call.
    returned,   // The call had ended.
    restarted,  // The kernel starts the call again when the handler returns.
    failed,     // With EINTR.
    resumable,  // With EINTR, but restart_syscall(2) goes on with it until the handler returns.
  };
  Kind kind = Kind::none;
  std::int16_t number = 0;
};

// Construct it on entering the handler of the park signal, and call finish() last.
class InterruptedCall {
 public:
  // `program_stack` is the interrupted code's stack pointer, if the handler runs on another stack.
  InterruptedCall(const siginfo_t& info, ucontext_t& context, std::uint64_t program_stack);

  // Whether this handler has interrupted an earlier one's finish(), or another call_unblocked().
  // That should then go on instead, so that handlers never pile up.
  [[nodiscard]] bool is_abandoned() const;
  // Other parks may come and go meanwhile.
  void finish();

 private:
  // As call_unblocked, but within what is left of a socket's timeout.
  std::optional<long> call_in_time(const SystemCall& call, SignalSet blocked);
  long wait();
  long transfer_rest();
  [[nodiscard]] bool has_own_mask() const;

  Interruption interruption_;
  ucontext_t& context_;
  std::uint64_t program_stack_;
  SystemCall call_;
  std::uint64_t copy_size_;
  CallTimeout timeout_;
  bool has_reached_deadline_ = false;  // That of a socket.
};

}  // namespace tocsin::image
