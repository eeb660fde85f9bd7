// The system call that a thread is stopped in for its tracer.
#pragma once

#include <sys/user.h>

#include <array>

#include "base/unwatched.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::family {

inline constexpr std::array argument_registers{&user_regs_struct::rdi, &user_regs_struct::rsi,
                                               &user_regs_struct::rdx, &user_regs_struct::r10,
                                               &user_regs_struct::r8,  &user_regs_struct::r9};

[[nodiscard]] inline image::SystemCall call_in(const user_regs_struct& r) {
  return {static_cast<long>(r.orig_rax), {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}};
}

// See base/unwatched.hpp. Such a call still stops if the process has inherited a filter that
// diverts it.
[[nodiscard]] inline bool is_marked(const user_regs_struct& call) {
  return call.r9 == unwatched_mark && call.r8 == call.rdi;
}

// Whether it comes from image::system_call.
[[nodiscard]] inline bool is_raw(pid_t thread, const user_regs_struct& call) {
  const auto code = read_remote<std::array<char, image::raw_call_code.size()>>(thread, call.rip);
  return code && std::string_view(code->data(), code->size()) == image::raw_call_code;
}

// Writes the bytes below the thread's stack pointer, and sets `argument` to their address.
inline bool point_to_copy(pid_t thread, const user_regs_struct& call, unsigned long long& argument,
                          const void* bytes, std::size_t size) {
  constexpr std::uint64_t stack_in_use = 256;  // The red zone, and the note of tracer_hooks.cpp.
  const std::uint64_t place = call.rsp - stack_in_use - size;
  if (!write_remote(thread, place, bytes, size)) return false;
  argument = place;
  return true;
}

// Has the call read an edited copy of the T that `argument` points to.
template <typename T>
void edit_argument(pid_t thread, const user_regs_struct& call, unsigned long long& argument,
                   const auto& edit) {
  std::optional<T> value = read_remote<T>(thread, argument);
  if (!value) return;
  edit(*value);
  point_to_copy(thread, call, argument, &*value, sizeof(T));
}

// Edits the T that the call has written at `address`, which may be null.
template <typename T>
void edit_result(pid_t thread, std::uint64_t address, const auto& edit) {
  std::optional<T> value = read_remote<T>(thread, address);
  if (!value) return;
  edit(*value);
  write_remote(thread, address, &*value, sizeof(T));
}

}  // namespace tocsin::snapshot::family
