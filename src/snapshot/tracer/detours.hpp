#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <span>

#include "snapshot/image/system_call.hpp"

// The tracer has a thread make one more system call, just after one of its own has returned. The
// thread is sent back to the same instruction for a call that is always trapped, and at that trap
// the wanted one takes its place.
namespace tocsin::snapshot::files {

// Below a stopped thread's stack pointer: the red zone, and the note of tracer_hooks.cpp.
inline constexpr std::uint64_t stack_in_use = 256;
// Writes whole words. Unlike process_vm_writev, it makes the stack grow. False if that has no room.
bool write_below_stack(pid_t thread, std::uint64_t address, std::span<const std::byte> bytes);

// `returned` are the thread's registers, which the caller puts back in the end.
[[nodiscard]] bool begin_detour(pid_t thread, user_regs_struct returned);
// At the trap. The thread must then stop again as the call returns.
void substitute_call(pid_t thread, const image::SystemCall& call);

// Sets a thread that has just returned from `call` to make it again.
[[nodiscard]] user_regs_struct rewound(user_regs_struct call);

}  // namespace tocsin::snapshot::files
