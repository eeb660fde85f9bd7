// Lets a restored process make a few system calls its own way: those that take or return an id
// (old_ids.hpp), a deadline (clocks.hpp), an inode's number (old_inodes.hpp) or a folder's entries
// (old_listings.hpp). A seccomp filter picks them out, and the tracer diverts each to a translator
// in the process, which makes the call as this host needs it.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "snapshot/image/processor_time.hpp"

namespace tocsin::image {

// What a restored process tells its tracer. It is at an address that the kernel never chooses.
struct Mailbox {
  static constexpr std::uint64_t address = 0x3a7c'0000'0000;
  static constexpr std::uint64_t valid = 0x7364'695f'646c'6f21;

  std::uint64_t magic = 0;
  std::uint64_t translator = 0;  // Entered like the kernel, with the return address in rcx.
  pid_t known_pid = 0;
  pid_t real_pid = 0;
  std::uint64_t thread_aliases = 0;  // The address of old_ids.hpp's span.
  // The tracer adds here what each child that the process reaps had used before its restore.
  Ticks reaped_children;
};

// Whether the calling process has a tracer. Without one, a diverted call would fail.
[[nodiscard]] bool can_divert();

// Zero unless the process has been restored.
[[nodiscard]] Ticks time_of_reaped_children();

// Call it in a restored process, before it starts threads.
void divert_calls();

}  // namespace tocsin::image
