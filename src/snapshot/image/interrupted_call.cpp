#include "snapshot/image/interrupted_call.hpp"

#include <bit>
#include <cerrno>
#include <csetjmp>
#include <optional>
#include <tuple>

#include "snapshot/image/process_clock.hpp"

namespace tocsin::image {
namespace {

using Kind = Interruption::Kind;

struct UnblockedCall {
  SystemCall call;
  SignalSet blocked_during = 0;
  SignalSet blocked_after = all_signals;
  std::jmp_buf abandon;
};

}  // namespace

// Unblocks signals, makes the call and blocks them again. All the while, rbx points to `call`.
extern "C" long tocsin_unblocked_call(UnblockedCall* call);
extern "C" const std::byte tocsin_unblocked_call_start[], tocsin_unblocked_call_return[];

asm(R"(
    .pushsection .text
    .hidden tocsin_unblocked_call, tocsin_unblocked_call_start, tocsin_unblocked_call_return
    .macro set_blocked offset
    mov $14, %eax       # rt_sigprocmask
    mov $2, %edi        # SIG_SETMASK
    lea \offset(%rbx), %rsi
    xor %edx, %edx
    mov $8, %r10d
    syscall
    .endm
    .type tocsin_unblocked_call, @function
tocsin_unblocked_call:
    .cfi_startproc
    push %rbx
    .cfi_def_cfa_offset 16
    .cfi_offset %rbx, -16
    mov %rdi, %rbx
    set_blocked 56
tocsin_unblocked_call_start:
    mov 0(%rbx), %rax
    mov 8(%rbx), %rdi
    mov 16(%rbx), %rsi
    mov 24(%rbx), %rdx
    mov 32(%rbx), %r10
    mov 40(%rbx), %r8
    mov 48(%rbx), %r9
    syscall
tocsin_unblocked_call_return:
    mov %rax, %r8
    set_blocked 64
    mov %r8, %rax
    pop %rbx
    .cfi_def_cfa_offset 8
    ret
    .cfi_endproc
    .popsection
)");

namespace {

static_assert(offsetof(UnblockedCall, blocked_during) == 56 &&
              offsetof(UnblockedCall, blocked_after) == 64);

// Empty if a later park has interrupted the call, or has come just before it.
[[gnu::noinline]] std::optional<long> call_unblocked(const SystemCall& call, SignalSet blocked) {
  UnblockedCall unblocked{.call = call, .blocked_during = blocked};
  if (_setjmp(unblocked.abandon) != 0) return std::nullopt;
  return tocsin_unblocked_call(&unblocked);
}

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

}  // namespace

InterruptedCall::InterruptedCall(const siginfo_t& info, ucontext_t& context)
    : interruption_(std::bit_cast<Interruption>(info.si_errno)),
      context_(context),
      call_(call_in(context, interruption_)) {
  if (has_failed(interruption_)) timeout_ = CallTimeout(call_);
}

void InterruptedCall::finish() {
  greg_t* registers = context_.uc_mcontext.gregs;
  yield_to_earlier_finish();
  if (registers[REG_RIP] == reinterpret_cast<greg_t>(tocsin_unblocked_call_return)) return;

  if (has_failed(interruption_)) {
    registers[REG_RAX] = wait();
  } else if (interruption_.kind == Kind::returned && call_.number == SYS_write) {
    registers[REG_RAX] = write_rest();
  } else if (interruption_.kind == Kind::restarted) {
    // A signal of the program's own, which came during the park, must still interrupt the call.
    const SignalAction action = claim_pending_signal(blocked_in(context_));
    if (!action.has_handler() || (action.flags & SA_RESTART) != 0) return;
    registers[REG_RAX] = -EINTR;
    registers[REG_RIP] += 2;  // The kernel had stepped back over the `syscall` instruction.
  }
}

// It jumps, because returning from a signal handler discards the kernel's restart block.
void InterruptedCall::yield_to_earlier_finish() const {
  const greg_t* registers = context_.uc_mcontext.gregs;
  const auto start = reinterpret_cast<greg_t>(tocsin_unblocked_call_start);
  const auto end = reinterpret_cast<greg_t>(tocsin_unblocked_call_return);
  const greg_t place = registers[REG_RIP];
  if ((start <= place && place < end) || (place == end && has_failed(interruption_))) {
    _longjmp(reinterpret_cast<UnblockedCall*>(registers[REG_RBX])->abandon, 1);
  }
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
    const SystemCall call = can_resume ? SystemCall{SYS_restart_syscall} : timeout_.shorten(call_);
    if (const auto result = call_unblocked(call, unblocks_itself ? all_signals : blocked)) {
      return *result;
    }
  }
}

// A write to a pipe or a terminal returns early if a signal comes when part of it is done.
long InterruptedCall::write_rest() {
  const auto [file, bytes, size] =
      std::tie(call_.arguments[0], call_.arguments[1], call_.arguments[2]);
  long done = context_.uc_mcontext.gregs[REG_RAX];
  while (done > 0 && static_cast<std::uint64_t>(done) < size) {
    const auto result =
        call_unblocked({SYS_write, {file, bytes + done, size - done}}, blocked_in(context_));
    if (result && *result <= 0) break;
    done += result.value_or(0);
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
