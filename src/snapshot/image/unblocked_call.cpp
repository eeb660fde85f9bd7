#include "snapshot/image/unblocked_call.hpp"

#include <array>

namespace tocsin::image {
namespace {

struct UnblockedCall {
  SystemCall call;
  SignalSet blocked_during = 0;
  SignalSet blocked_after = all_signals;
  std::uint64_t stack_pointer = 0;
  // For the compiler's own setjmp. A fortified C library refuses to jump between stacks.
  std::array<void*, 5> abandon;
};

}  // namespace

// Unblocks signals, makes the call and blocks them again. All the while, rbx points to `call`.
extern "C" long tocsin_unblocked_call(UnblockedCall* call);
extern "C" const std::byte tocsin_unblocked_call_start[];

asm(R"(
    .pushsection .text
    .globl tocsin_unblocked_call_return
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
    push %rbp
    .cfi_def_cfa_offset 24
    .cfi_offset %rbp, -24
    mov %rsp, %rbp
    .cfi_def_cfa_register %rbp
    mov %rdi, %rbx
    cmpq $0, 72(%rbx)
    cmovne 72(%rbx), %rsp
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
    leave
    .cfi_def_cfa %rsp, 16
    pop %rbx
    .cfi_def_cfa_offset 8
    ret
    .cfi_endproc
    .popsection
)");

static_assert(offsetof(UnblockedCall, blocked_during) == 56 &&
              offsetof(UnblockedCall, blocked_after) == 64 &&
              offsetof(UnblockedCall, stack_pointer) == 72);

std::optional<long> call_unblocked(const SystemCall& call, SignalSet blocked,
                                   std::uint64_t stack_pointer) {
  UnblockedCall unblocked{.call = call, .blocked_during = blocked, .stack_pointer = stack_pointer};
  if (__builtin_setjmp(unblocked.abandon.data()) != 0) return std::nullopt;
  return tocsin_unblocked_call(&unblocked);
}

bool is_in_unblocked_call(const ucontext_t& interrupted, bool has_failed) {
  const auto start = reinterpret_cast<greg_t>(tocsin_unblocked_call_start);
  const auto end = reinterpret_cast<greg_t>(tocsin_unblocked_call_return);
  const greg_t place = interrupted.uc_mcontext.gregs[REG_RIP];
  return (start <= place && place < end) || (place == end && has_failed);
}

void abandon_unblocked_call(const ucontext_t& interrupted) {
  auto* call = reinterpret_cast<UnblockedCall*>(interrupted.uc_mcontext.gregs[REG_RBX]);
  __builtin_longjmp(call->abandon.data(), 1);
}

}  // namespace tocsin::image
