#include "snapshot/image/unblocked_call.hpp"

#include <csetjmp>

namespace tocsin::image {
namespace {

struct UnblockedCall {
  SystemCall call;
  SignalSet blocked_during = 0;
  SignalSet blocked_after = all_signals;
  std::jmp_buf abandon;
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

static_assert(offsetof(UnblockedCall, blocked_during) == 56 &&
              offsetof(UnblockedCall, blocked_after) == 64);

std::optional<long> call_unblocked(const SystemCall& call, SignalSet blocked) {
  UnblockedCall unblocked{.call = call, .blocked_during = blocked};
  if (_setjmp(unblocked.abandon) != 0) return std::nullopt;
  return tocsin_unblocked_call(&unblocked);
}

void abandon_unblocked_call(const ucontext_t& interrupted, bool has_failed) {
  const greg_t* registers = interrupted.uc_mcontext.gregs;
  const auto start = reinterpret_cast<greg_t>(tocsin_unblocked_call_start);
  const auto end = reinterpret_cast<greg_t>(tocsin_unblocked_call_return);
  const greg_t place = registers[REG_RIP];
  if ((start <= place && place < end) || (place == end && has_failed)) {
    _longjmp(reinterpret_cast<UnblockedCall*>(registers[REG_RBX])->abandon, 1);
  }
}

}  // namespace tocsin::image
