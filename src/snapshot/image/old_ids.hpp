// Lets a restored process go on using its first process id and thread ids.
//
// Held locks contain thread ids, and so may the registers of a thread that waits for one. File
// names contain the process id. None of these can be found and mended, and choosing a new process's
// ids takes privilege. So the C library is left believing in the old ids, and a seccomp filter
// picks out the few system calls that take or return one. The tracer diverts such a call to a
// translator in the process, which makes it with the real ids.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tocsin::image {

struct Thread;

// What a restored process tells its tracer. It is at an address that the kernel never chooses.
struct Mailbox {
  static constexpr std::uint64_t address = 0x3a7c'0000'0000;
  static constexpr std::uint64_t valid = 0x7364'695f'646c'6f21;

  std::uint64_t magic = 0;
  std::uint64_t translator = 0;  // Entered like the kernel, with the return address in rcx.
  pid_t first_pid = 0;
  pid_t real_pid = 0;
};

// Call it in a restored process, before it starts threads. `saved_pid` is the saved process's real
// id. Without a tracer, which would make the filter's calls fail, ids are not translated.
void begin_translating_ids(pid_t saved_pid);

// Call it for each restored thread that keeps its id, before any of them runs the program.
void add_old_id(const Thread& thread);

}  // namespace tocsin::image
