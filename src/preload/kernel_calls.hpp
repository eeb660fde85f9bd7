// What our dlopen asks of the kernel. Like the dynamic linker it goes past the C library's
// wrappers, since a tool that stands in for those, such as a tracer of I/O, may itself be the
// caller, and not yet ready.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <span>

#pragma GCC visibility push(hidden)
namespace tocsin::preload::kernel {

inline bool get_status(const char* path, struct stat& status) {
  return ::syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0;
}

inline bool exists(const char* path) { return ::syscall(SYS_access, path, F_OK) == 0; }

// Adds no null byte, and leaves `target` alone if it fails.
inline void read_link(const char* path, std::span<char> target) {
  ::syscall(SYS_readlink, path, target.data(), target.size());
}

// The file, or its first `size_max` bytes, to read. Empty if that is impossible.
inline std::span<char> map(const char* path, off_t size_max = INT64_MAX) {
  struct stat status {};
  // To open a FIFO or a device could have an effect.
  if (!get_status(path, status) || !S_ISREG(status.st_mode)) return {};
  const long file = ::syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return {};
  const std::size_t size =
      ::syscall(SYS_fstat, file, &status) == 0 ? std::min(status.st_size, size_max) : 0;
  const long start =
      ::syscall(SYS_mmap, nullptr, size, long{PROT_READ}, long{MAP_SHARED}, file, 0L);
  ::syscall(SYS_close, file);
  if (start == -1) return {};
  return {reinterpret_cast<char*>(start), size};
}

inline void unmap(std::span<char> mapping) {
  if (!mapping.empty()) ::syscall(SYS_munmap, mapping.data(), mapping.size());
}

}  // namespace tocsin::preload::kernel
#pragma GCC visibility pop
