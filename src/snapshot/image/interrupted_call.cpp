#include "snapshot/image/interrupted_call.hpp"

#include <sys/socket.h>

#include <bit>
#include <cerrno>

#include "snapshot/image/short_transfer.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

using Kind = Interruption::Kind;

SystemCall call_in(const ucontext_t& context, Interruption interruption) {
  SystemCall call{.number = interruption.kind != Kind::none ? interruption.number : -1};
  std::size_t index = 0;
  for (const int name : {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9}) {
    call.arguments[index++] = context.uc_mcontext.gregs[name];
  }
  return call;
}

bool has_failed(Interruption interruption) {
  // A close that is interrupted has closed the descriptor all the same.
  return (interruption.kind == Kind::failed || interruption.kind == Kind::resumable) &&
         interruption.number != SYS_close;
}

// `poll` calls a Unix socket writable only once it is nearly empty. A send whose time is up takes
// whatever room there is. Any other call fails.
long send_without_waiting(SystemCall call) {
  auto& arguments = call.arguments;
  const msghdr message{.msg_iov = reinterpret_cast<iovec*>(arguments[1]),
                       .msg_iovlen = arguments[2]};
  switch (call.number) {
    case SYS_write:
      return system_call(SYS_sendto, arguments[0], arguments[1], arguments[2], MSG_DONTWAIT);
    case SYS_writev:
      return system_call(SYS_sendmsg, arguments[0], &message, MSG_DONTWAIT);
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      arguments[call.number == SYS_sendmsg ? 2 : 3] |= MSG_DONTWAIT;
      return tocsin_system_call(&call);
    default:
      return -EAGAIN;
  }
}

}  // namespace

InterruptedCall::InterruptedCall(const siginfo_t& info, ucontext_t& context,
                                 std::uint64_t program_stack)
    : interruption_(std::bit_cast<Interruption>(info.si_errno)),
      context_(context),
      program_stack_(program_stack),
      call_(call_in(context, interruption_)),
      copy_size_(info.si_pid) {
  if (has_failed(interruption_))
    timeout_ = CallTimeout(call_, std::chrono::milliseconds(info.si_pid));
}

bool InterruptedCall::is_abandoned() const {
  return is_in_unblocked_call(context_, has_failed(interruption_));
}

void InterruptedCall::finish() {
  greg_t* registers = context_.uc_mcontext.gregs;
  if (registers[REG_RIP] == reinterpret_cast<greg_t>(tocsin_unblocked_call_return)) return;

  if (has_failed(interruption_)) {
    registers[REG_RAX] = wait();
    if (has_reached_deadline_) registers[REG_RAX] = transfer_rest();
  } else if (interruption_.kind == Kind::returned) {
    registers[REG_RAX] = transfer_rest();
  } else if (interruption_.kind == Kind::restarted) {
    // A signal of the program's own, which came during the park, must still interrupt the call.
    const SignalAction action = claim_pending_signal(blocked_in(context_));
    if (!action.has_handler() || (action.flags & SA_RESTART) != 0) return;
    registers[REG_RAX] = -EINTR;
    registers[REG_RIP] += 2;  // The kernel had stepped back over the `syscall` instruction.
  }
}

std::optional<long> InterruptedCall::call_in_time(const SystemCall& call, SignalSet blocked) {
  if (const std::optional<SystemCall> poll = timeout_.wait_for_socket()) {
    const std::optional<long> ready_count = call_unblocked(*poll, blocked, program_stack_);
    has_reached_deadline_ = ready_count == 0;
    if (has_reached_deadline_) return send_without_waiting(call);
    if (ready_count != 1) return ready_count;
  }
  return call_unblocked(call, blocked, program_stack_);
}

long InterruptedCall::wait() {
  const SignalSet blocked = blocked_in(context_);
  // The same wait, but no signal can slip in between the unblocking and the call.
  if (call_.number == SYS_pause)
    call_ = {SYS_rt_sigsuspend, {as_argument(&blocked), sizeof blocked}};
  const bool unblocks_itself = has_own_mask();
  while (true) {
    if (!unblocks_itself && claim_pending_signal(blocked).has_handler()) return -EINTR;
    const bool can_resume = interruption_.kind == Kind::resumable && !timeout_.spans_a_restore();
    // The kernel ignores the arguments, but /proc shows them, and the agent reads them there.
    const SystemCall call =
        can_resume ? SystemCall{SYS_restart_syscall, call_.arguments} : timeout_.shorten(call_);
    if (const auto result = call_in_time(call, unblocks_itself ? all_signals : blocked)) {
      return *result;
    }
  }
}

long InterruptedCall::transfer_rest() {
  long done = context_.uc_mcontext.gregs[REG_RAX];
  timeout_ = CallTimeout::of_socket(call_);
  while (const auto rest = done > 0 ? rest_of_transfer(call_, done, copy_size_) : std::nullopt) {
    const auto result = call_in_time(*rest, blocked_in(context_));
    if (result && *result <= 0) break;
    if (!result) continue;
    done += *result;
    timeout_ = CallTimeout::of_socket(call_);
  }
  return done;
}

bool InterruptedCall::has_own_mask() const {
  const auto& arguments = call_.arguments;
  switch (call_.number) {
    case SYS_rt_sigsuspend:
      return true;
    case SYS_ppoll:
      return arguments[3] != 0;
    case SYS_epoll_pwait:
    case epoll_pwait2_number:
      return arguments[4] != 0;
    case SYS_pselect6:
      return arguments[5] != 0 && *reinterpret_cast<void* const*>(arguments[5]) != nullptr;
    default:
      return false;
  }
}

}  // namespace tocsin::image
