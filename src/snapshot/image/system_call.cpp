#include "snapshot/image/system_call.hpp"

#include <unistd.h>

#include "snapshot/image/obstacle.hpp"

asm(R"(
    .pushsection .text
    .globl tocsin_system_call, tocsin_system_call_return
    .hidden tocsin_system_call, tocsin_system_call_return
    .type tocsin_system_call, @function
tocsin_system_call:
    .cfi_startproc
    mov 0(%rdi), %rax
    mov 16(%rdi), %rsi
    mov 24(%rdi), %rdx
    mov 32(%rdi), %r10
    mov 40(%rdi), %r8
    mov 48(%rdi), %r9
    mov 8(%rdi), %rdi
    syscall
tocsin_system_call_return:
    ret
    .ascii "Tocsin!"                    # See raw_call_code.
    .cfi_endproc
    .popsection
)");

namespace tocsin::image {

long require_success(long result, std::string_view action) {
  if (result >= 0) return result;
  const std::string_view text =
      lasting("tocsin: cannot {} (errno {}), to restore a process\n", action, -result).text;
  system_call(SYS_write, STDERR_FILENO, text.data(), text.size());
  ::_exit(failed_restore_status);
}

}  // namespace tocsin::image
