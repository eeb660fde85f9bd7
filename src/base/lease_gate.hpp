// What libmpi and src/preload share in order to hold back writes while the node's lease has lapsed
// (board/write_gate.hpp). It needs no C++ library.
#pragma once

#include <dlfcn.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstdio>
#include <ctime>

#include "base/coarse_clock.hpp"
#include "base/raw_system_call.hpp"
#include "base/stream_tables.hpp"

namespace tocsin {

// Tells a process that has not called MPI_Init, such as a wrapper, where the board is. Its value is
// the board's inode, a blank, and a path such as /proc/412/fd/9.
inline constexpr const char* lease_variable = "TOCSIN_LEASE";
inline constexpr std::size_t lease_offset = 8;  // Within the board.

// It may run in a signal handler, and leaves errno alone. If the node has been evicted, the process
// is killed while it waits here.
inline void await_lease(const std::atomic<Instant>& lease) {
  if (coarse_now() <= lease.load(std::memory_order_relaxed)) return;
  constexpr timespec interval{.tv_nsec = 2'000'000};
  // Only the kernel's own clock may hold a write back: a command may run under libfaketime.
  for (timespec now{};; raw_system_call(SYS_nanosleep, pointer_argument(&interval))) {
    raw_system_call(SYS_clock_gettime, CLOCK_MONOTONIC_COARSE, pointer_argument(&now));
    if (Instant(now.tv_sec * 1s + now.tv_nsec * 1ns) <= lease.load(std::memory_order_relaxed))
      return;
  }
}

// Makes stdio call `Gate` before it empties a buffer, and `OnFailure` if that fails. Does nothing
// if stdio already has a gate.
template <void (*Gate)(), void (*OnFailure)()>
void gate_streams() {
  using Write = ssize_t(FILE*, const void*, ssize_t);
  static Write* next_write = nullptr;
  next_write = reinterpret_cast<Write*>(::dlsym(RTLD_DEFAULT, "_IO_file_write"));
  replace_in_stream_tables<Write>(next_write, [](FILE* stream, const void* data, ssize_t size) {
    Gate();
    const ssize_t written = next_write(stream, data, size);
    if (written < size) OnFailure();
    return written;
  });
}

}  // namespace tocsin
