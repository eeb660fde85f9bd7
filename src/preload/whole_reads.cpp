// Only a signal's handler can cut short a read of /dev/urandom or /dev/zero, so a program without
// handlers may count on the whole. But under --protect an ignored signal does so too. The tracer
// then has the thread read the rest (tracer/woken_calls.hpp), unless another thread has taken the
// signal, so that this one never stops. These stand-ins read the rest in that case.
#include <sys/uio.h>

#include <cerrno>
#include <cstdlib>

#include "base/protect_variable.hpp"
#include "base/unwatched.hpp"
#include "preload/kernel_calls.hpp"
#include "preload/opened_scripts.hpp"
#include "preload/stand_in.hpp"

namespace tocsin::preload {
namespace {

constexpr std::size_t transfer_size_max = 0x7fff'f000;  // Of any one call.
// The devices look for a signal only between blocks of this size, or of a multiple.
constexpr long block_size = 64;

bool is_protected = false;

[[gnu::constructor]] void note_protection() {
  is_protected = std::getenv(protect_variable) != nullptr;
}

// This call asks no file server, and does not stop for the tracer.
bool is_endless_device(long file) {
  constexpr unsigned zero = 5;
  constexpr unsigned urandom = 9;
  struct statx status {};
  return ::syscall(SYS_statx, file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status,
                   long{unwatched_mark}) == 0 &&
         S_ISCHR(status.stx_mode) && status.stx_rdev_major == 1 && status.stx_rdev_minor >= zero &&
         status.stx_rdev_minor <= urandom;
}

// A call has put `done` bytes into `pieces`. Returns that and what `read_more(place, size)` adds.
long complete(const iovec* pieces, long count, long done, const auto& read_more) {
  if (!is_protected || done <= 0) return done;
  const int saved_errno = errno;
  long start = 0;
  for (const iovec& piece : std::span(pieces, static_cast<int>(count))) {
    const long end = start + static_cast<long>(std::min(piece.iov_len, transfer_size_max - start));
    while (done < end && (count > 1 || done % block_size == 0)) {
      const long more = read_more(static_cast<char*>(piece.iov_base) + done - start, end - done);
      if (more <= 0) break;
      done += more;
    }
    if (done < end) break;
    start = end;
  }
  errno = saved_errno;
  return done;
}

long complete_read(long file, const iovec* pieces, long count, long done) {
  return complete(pieces, count, done, [file](char* place, long size) {
    return is_endless_device(file) ? ::syscall(SYS_read, file, place, size) : 0;
  });
}

iovec piece_at(long address, long size) {
  return {reinterpret_cast<void*>(address), static_cast<std::size_t>(size)};
}

long read_buffer(Next& next, long file, long buffer, long size, auto... rest) {
  const iovec piece = piece_at(buffer, size);
  const long done = next(file, buffer, size, rest...);
  on_read(static_cast<int>(file), size, done);
  return complete_read(file, &piece, 1, done);
}

long read_pieces(Next& next, long file, long pieces, long count, auto... rest) {
  return complete_read(file, reinterpret_cast<const iovec*>(pieces), static_cast<int>(count),
                       next(file, pieces, count, rest...));
}

long read_random(Next& next, long buffer, long size, long flags, auto... rest) {
  const iovec piece = piece_at(buffer, size);
  return complete(&piece, 1, next(buffer, size, flags, rest...), [flags](char* place, long left) {
    return ::syscall(SYS_getrandom, place, left, flags);
  });
}

}  // namespace

TOCSIN_STAND_IN(read, read_buffer)
TOCSIN_STAND_IN_FOR_LIBC(pread, "2.2.5", read_buffer)
TOCSIN_STAND_IN_FOR_LIBC(pread64, "2.2.5", read_buffer)
TOCSIN_STAND_IN_FOR_LIBC(readv, "2.2.5", read_pieces)
TOCSIN_STAND_IN_FOR_LIBC(preadv, "2.10", read_pieces)
TOCSIN_STAND_IN_FOR_LIBC(preadv64, "2.10", read_pieces)
TOCSIN_STAND_IN_FOR_LIBC(preadv2, "2.26", read_pieces)
TOCSIN_STAND_IN_FOR_LIBC(preadv64v2, "2.26", read_pieces)
TOCSIN_STAND_IN_FOR_LIBC(getrandom, "2.25", read_random)
// What _FORTIFY_SOURCE makes of the first three.
TOCSIN_STAND_IN(__read_chk, read_buffer)
TOCSIN_STAND_IN(__pread_chk, read_buffer)
TOCSIN_STAND_IN(__pread64_chk, read_buffer)

}  // namespace tocsin::preload
