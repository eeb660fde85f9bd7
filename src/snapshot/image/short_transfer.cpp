#include "snapshot/image/short_transfer.hpp"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>

namespace tocsin::image {
namespace {

constexpr std::uint64_t transfer_size_max = 0x7fff'f000;  // Of any one call.

struct stat status_of(std::uint64_t file) {
  struct stat status {};
  system_call(SYS_fstat, file, &status);
  return status;
}

// /dev/urandom, /dev/zero and their like.
bool is_endless(std::uint64_t file) {
  const struct stat status = status_of(file);
  return S_ISCHR(status.st_mode) && major(status.st_rdev) == 1 && minor(status.st_rdev) <= 9;
}

bool waits_for_all(std::uint64_t socket, std::uint64_t flags) {
  int type = 0;
  socklen_t size = sizeof type;
  return (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL &&
         system_call(SYS_getsockopt, socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_STREAM;
}

// For a call whose argument `index` is a count. The kernel has advanced any offsets.
std::optional<SystemCall> rest_of_count(SystemCall call, std::size_t index, std::uint64_t done) {
  const std::uint64_t size = std::min(call.arguments[index], transfer_size_max);
  if (done >= size) return std::nullopt;
  call.arguments[index] = size - done;
  return call;
}

// For a call whose argument `index` is a buffer, and the next its size.
std::optional<SystemCall> rest_of_buffer(SystemCall call, std::size_t index, std::uint64_t done) {
  call.arguments[index] += done;
  return rest_of_count(call, index + 1, done);
}

// `single` takes one buffer as its second argument. It gets the first that is unfinished.
std::optional<SystemCall> rest_of_pieces(SystemCall single, std::span<const iovec> pieces,
                                         std::uint64_t done) {
  std::uint64_t start = 0;
  for (const iovec& piece : pieces) {
    single.arguments[1] = as_argument(piece.iov_base);
    single.arguments[2] = std::min(piece.iov_len, transfer_size_max - start);
    if (done < start + single.arguments[2]) return rest_of_buffer(single, 1, done - start);
    start += single.arguments[2];
  }
  return std::nullopt;
}

}  // namespace

std::optional<SystemCall> rest_of_transfer(const SystemCall& call, std::uint64_t done) {
  const auto& arguments = call.arguments;
  const std::uint64_t file = arguments[0];
  const auto pieces = [&] {
    return std::span(reinterpret_cast<const iovec*>(arguments[1]), arguments[2]);
  };
  const auto* message = reinterpret_cast<const msghdr*>(arguments[1]);
  switch (call.number) {
    case SYS_write:
    case SYS_sendto:
      return rest_of_buffer(call, 1, done);
    case SYS_writev:
      return rest_of_pieces({SYS_write, {file}}, pieces(), done);
    case SYS_sendmsg:
      return rest_of_pieces({SYS_sendto, {file, 0, 0, arguments[2]}},
                            {message->msg_iov, message->msg_iovlen}, done);
    case SYS_getrandom:
      return rest_of_buffer(call, 0, done);
    case SYS_read:
    case SYS_pread64:
      return is_endless(file) ? rest_of_buffer(call, 1, done) : std::nullopt;
    case SYS_readv:
    case SYS_preadv:
      return is_endless(file) ? rest_of_pieces({SYS_read, {file}}, pieces(), done) : std::nullopt;
    case SYS_recvfrom:
      return waits_for_all(file, arguments[3]) ? rest_of_buffer(call, 1, done) : std::nullopt;
    case SYS_recvmsg:
      if (!waits_for_all(file, arguments[2])) return std::nullopt;
      return rest_of_pieces({SYS_recvfrom, {file, 0, 0, arguments[2]}},
                            {message->msg_iov, message->msg_iovlen}, done);
    case SYS_sendfile:
      return S_ISFIFO(status_of(file).st_mode) ? std::nullopt : rest_of_count(call, 3, done);
    case SYS_copy_file_range:
      return rest_of_count(call, 4, done);
    default:
      return std::nullopt;
  }
}

}  // namespace tocsin::image
