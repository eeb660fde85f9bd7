// The C library's functions, for code that runs while threads are parked. The library's own may be
// interposed, as by an I/O profiler whose lock a parked thread holds, and many are points at which
// a thread is cancelled. These set errno in the same way. Arguments that are left out are zero.
// The ids in them, and in their paths, are the kernel's.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>
#include <unistd.h>

#include <cerrno>

#include "base/unwatched.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image::raw {

template <long number, typename Result = int>
inline constexpr auto call = [](auto... values) {
  constexpr long error_max = 4095;
  const long result = system_call(number, values...);
  if (result >= 0 || result < -error_max) return static_cast<Result>(result);
  errno = static_cast<int>(-result);
  return static_cast<Result>(-1);
};

inline constexpr auto fcntl = call<SYS_fcntl>;
inline constexpr auto fstat = call<SYS_fstat>;
inline constexpr auto fstatfs = call<SYS_fstatfs>;
inline constexpr auto getpeername = call<SYS_getpeername>;
inline constexpr auto getsockname = call<SYS_getsockname>;
inline constexpr auto getsockopt = call<SYS_getsockopt>;
inline constexpr auto ioctl = call<SYS_ioctl>;
inline constexpr auto lseek = call<SYS_lseek, off_t>;
inline constexpr auto madvise = call<SYS_madvise>;
inline constexpr auto mprotect = call<SYS_mprotect>;
inline constexpr auto munmap = call<SYS_munmap>;
inline constexpr auto pipe2 = call<SYS_pipe2>;
inline constexpr auto poll = call<SYS_poll>;
inline constexpr auto pread = call<SYS_pread64, ssize_t>;
inline constexpr auto pwritev = call<SYS_pwritev, ssize_t>;
inline constexpr auto read = call<SYS_read, ssize_t>;
inline constexpr auto send = call<SYS_sendto, ssize_t>;
inline constexpr auto sendfile = call<SYS_sendfile, ssize_t>;
inline constexpr auto statx = call<SYS_statx>;
inline constexpr auto tee = call<SYS_tee, ssize_t>;
inline constexpr auto waitid = call<SYS_waitid>;
inline constexpr auto write = call<SYS_write, ssize_t>;

// A checkpoint's look-ups are not the program's, so they carry the mark of base/unwatched.hpp.
inline ssize_t readlink(const char* path, char* target, std::size_t size) {
  return call<SYS_readlink, ssize_t>(path, target, size, 0, path, unwatched_mark);
}

// The tracer does not see this call, so it must never create or truncate a file.
inline int open(const char* path, int flags) {
  return call<SYS_open>(path, flags, 0, 0, path, unwatched_mark);
}

inline ssize_t getdents(int folder, void* entries, std::size_t size) {
  return call<SYS_getdents64, ssize_t>(folder, entries, size, 0, folder, unwatched_mark);
}

inline int stat(const char* path, struct ::stat* status) {
  return call<SYS_stat>(path, status, 0, 0, path, unwatched_mark);
}

void* mmap(auto... values) { return reinterpret_cast<void*>(call<SYS_mmap, long>(values...)); }
void* mremap(auto... values) { return reinterpret_cast<void*>(call<SYS_mremap, long>(values...)); }

// Owns a file descriptor, as Descriptor does.
class File {
 public:
  explicit File(int number) : number_(number) {}
  File(const File&) = delete;
  ~File() {
    if (number_ >= 0) call<SYS_close>(number_);
  }

  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

}  // namespace tocsin::image::raw
