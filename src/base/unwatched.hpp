// Under --protect every `write` stops for the node's tracer, since its filter cannot tell a file
// from an eventfd. The library's own wake-ups are too frequent for that, and carry a mark.
#pragma once

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <span>

namespace tocsin {

// It goes in the sixth argument, which `write` does not use. The fifth repeats the descriptor, so
// a mark that is left in a register lets no write to another descriptor pass.
inline constexpr std::uint32_t unwatched_mark = 0x7c51'9e3d;

// `mmap` has no argument to spare. So a mapping of the library's own shared memory is marked by
// these flags together. Linux ignores the first two, and the third means nothing for a shared
// mapping.
inline constexpr int unwatched_mapping_flags = MAP_DENYWRITE | MAP_EXECUTABLE | MAP_NORESERVE;

// The tracer lists a process's descriptors while that process writes its image. These flags mark a
// file that is open only for the image's sake. They mean nothing for reading a regular file.
inline constexpr int unwatched_open_flags = O_DSYNC | O_ASYNC;

inline void signal_eventfd(int eventfd) {
  const std::uint64_t increment = 1;
  ::syscall(SYS_write, eventfd, &increment, sizeof increment, 0, eventfd, unwatched_mark);
}

// For the library's own shared memory, which ADIOS2 asks for anew in each step.
[[nodiscard]] inline int unwatched_truncate(int memory, std::size_t size) {
  return static_cast<int>(::syscall(SYS_ftruncate, memory, size, 0, 0, memory, unwatched_mark));
}

// What a restore does to an inherited descriptor is no use of it by the job.
[[nodiscard]] inline int unwatched_dup(int descriptor) {
  return static_cast<int>(::syscall(SYS_dup, descriptor, 0, 0, 0, descriptor, unwatched_mark));
}

inline void unwatched_seek(int descriptor, off_t offset) {
  ::syscall(SYS_lseek, descriptor, offset, SEEK_SET, 0, descriptor, unwatched_mark);
}

// The start of a wait with a timeout stops too, so that a checkpoint does not stretch it.
inline int unwatched_epoll_wait(int set, epoll_event* events, int count, int timeout_ms) {
  return static_cast<int>(
      ::syscall(SYS_epoll_wait, set, events, count, timeout_ms, set, unwatched_mark));
}

// After a restore getrusage stops too, to have the old processor time added. A waiting rank often
// reads only this count. Here the fifth argument repeats the buffer.
[[nodiscard]] inline long involuntary_switches() {
  rusage usage{};
  ::syscall(SYS_getrusage, RUSAGE_THREAD, &usage, 0, 0, &usage, unwatched_mark);
  return usage.ru_nivcsw;
}

// After a restore process_vm_readv stops too, to have its pid translated. This one takes the
// kernel's pid. The mark is in the upper half of that argument, which the kernel ignores.
inline long unwatched_process_vm_readv(pid_t process, std::span<const iovec> local,
                                       std::span<const iovec> remote) {
  return ::syscall(SYS_process_vm_readv,
                   std::uint64_t{unwatched_mark} << 32 | static_cast<std::uint32_t>(process),
                   local.data(), local.size(), remote.data(), remote.size(), 0UL);
}

// The kernel's pid for this process. After a restore, getpid() still gives the first one.
[[nodiscard]] inline pid_t unwatched_pid() {
  const char* const link = "/proc/self";
  std::array<char, 16> digits{};
  ::syscall(SYS_readlink, link, digits.data(), digits.size() - 1, 0, link,
            std::uint64_t{unwatched_mark});
  return std::atoi(digits.data());
}

}  // namespace tocsin
