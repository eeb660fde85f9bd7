#include "snapshot/tracer/detours.hpp"

#include <sys/ptrace.h>

#include <cstring>
#include <tuple>
#include <utility>

namespace tocsin::snapshot::files {

bool write_below_stack(pid_t thread, std::uint64_t address, std::span<const std::byte> bytes) {
  std::uint64_t word = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof word) {
    std::memcpy(&word, &bytes[offset], sizeof word);
    if (::ptrace(PTRACE_POKEDATA, thread, address + offset, word) != 0) return false;
  }
  return true;
}

bool begin_detour(pid_t thread, user_regs_struct returned) {
  returned.orig_rax = SYS_uname;
  const user_regs_struct registers = rewound(returned);
  return ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0;
}

void substitute_call(pid_t thread, const image::SystemCall& call) {
  user_regs_struct r{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &r) < 0) return;
  r.orig_rax = call.number;
  std::tie(r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9) = std::tuple_cat(call.arguments);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &r);
}

user_regs_struct rewound(user_regs_struct call) {
  constexpr int call_instruction_size = 2;
  call.rax = std::exchange(call.orig_rax, -1);
  call.rip -= call_instruction_size;
  return call;
}

}  // namespace tocsin::snapshot::files
