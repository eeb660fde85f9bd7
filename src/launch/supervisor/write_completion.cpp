#include "launch/supervisor/write_completion.hpp"

#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tocsin::launch {
namespace {

constexpr std::uint64_t call_instruction_size = 2;
// Linux writes no more in one call, stopped or not.
constexpr std::uint64_t write_size_max = 0x7ffff000;

struct Piece {
  std::uint64_t address = 0;
  std::uint64_t size = 0;
};

// The first buffer that the call has not finished, from where it left off.
Piece next_piece(pid_t thread, const user_regs_struct& call) {
  std::uint64_t done = call.rax;
  if (done == 0 || done >= write_size_max) return {};  // This includes errors.
  if (call.orig_rax == SYS_write || call.orig_rax == SYS_sendto) {
    return {call.rsi + done, call.rdx - std::min<std::uint64_t>(done, call.rdx)};
  }
  if (call.orig_rax != SYS_writev) return {};
  const auto word = [&](std::uint64_t index) -> std::uint64_t {
    return ::ptrace(PTRACE_PEEKDATA, thread, call.rsi + index * sizeof(std::uint64_t), nullptr);
  };
  for (std::uint64_t index = 0; index < call.rdx; ++index) {
    const std::uint64_t size = word(2 * index + 1);
    if (done < size) return {word(2 * index) + done, size - done};
    done -= size;
  }
  return {};
}

}  // namespace

// A write that was short for a reason of its own meets that reason again, and keeps its count.
std::optional<WriteCompletion> WriteCompletion::begin(pid_t thread) {
  user_regs_struct own{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &own) != 0) return std::nullopt;
  const Piece piece = next_piece(thread, own);
  if (piece.size == 0) return std::nullopt;

  user_regs_struct rest = own;
  rest.rip -= call_instruction_size;
  rest.rax = own.orig_rax == SYS_sendto ? SYS_sendto : SYS_write;
  rest.orig_rax = -1;
  rest.rsi = piece.address;
  rest.rdx = piece.size;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &rest);
  ::ptrace(PTRACE_SYSCALL, thread, nullptr, nullptr);
  return WriteCompletion(thread, own, piece.size);
}

WriteCompletion::Step WriteCompletion::on_stop(bool is_at_call) {
  if (is_at_call && !has_entered_) {
    has_entered_ = true;
    ::ptrace(PTRACE_SYSCALL, thread_, nullptr, nullptr);
    return Step::running;
  }
  user_regs_struct result{};
  if (has_entered_) ::ptrace(PTRACE_GETREGS, thread_, nullptr, &result);
  const std::uint64_t count = result.rax <= piece_size_ ? result.rax : 0;
  registers_.rax += count;
  ::ptrace(PTRACE_SETREGS, thread_, nullptr, &registers_);
  return count == piece_size_ ? Step::piece_written : Step::cut_short;
}

}  // namespace tocsin::launch
