#include "snapshot/image/short_transfer.hpp"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>

namespace tocsin::image {
namespace {

struct stat status_of(std::uint64_t file) {
  struct stat status {};
  system_call(SYS_fstat, file, &status);
  return status;
}

bool is_stream_socket(std::uint64_t socket) {
  int type = 0;
  socklen_t size = sizeof type;
  return system_call(SYS_getsockopt, socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_STREAM;
}

bool copies_within_file(const SystemCall& call) {
  if (call.number != SYS_copy_file_range) return false;
  const struct stat source = status_of(call.arguments[0]);
  const struct stat target = status_of(call.arguments[2]);
  return source.st_dev == target.st_dev && source.st_ino == target.st_ino;
}

WholeOn whole_with_flags(std::uint64_t flags) {
  return (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL ? WholeOn::stream_socket : WholeOn::none;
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

WholeOn whole_on(const SystemCall& call) {
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_getrandom:
      return WholeOn::any;
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return WholeOn::endless_device;
    case SYS_recvfrom:
      return whole_with_flags(call.arguments[3]);
    case SYS_recvmsg:
      return whole_with_flags(call.arguments[2]);
    case SYS_sendfile:
    case SYS_copy_file_range:
      return WholeOn::all_but_pipes;
    default:
      return WholeOn::none;
  }
}

bool is_endless(const struct stat& status) {
  return S_ISCHR(status.st_mode) && major(status.st_rdev) == 1 && minor(status.st_rdev) <= 9;
}

std::optional<SystemCall> rest_of_call(const SystemCall& call, std::uint64_t done) {
  const auto& arguments = call.arguments;
  const std::uint64_t file = arguments[0];
  const auto pieces = [&] {
    return std::span(reinterpret_cast<const iovec*>(arguments[1]), arguments[2]);
  };
  const auto* message = reinterpret_cast<const msghdr*>(arguments[1]);
  switch (call.number) {
    case SYS_write:
    case SYS_sendto:
    case SYS_read:
    case SYS_pread64:
    case SYS_recvfrom:
      return rest_of_buffer(call, 1, done);
    case SYS_writev:
      return rest_of_pieces({SYS_write, {file}}, pieces(), done);
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return rest_of_pieces({SYS_read, {file}}, pieces(), done);
    case SYS_sendmsg:
      return rest_of_pieces({SYS_sendto, {file, 0, 0, arguments[2]}},
                            {message->msg_iov, message->msg_iovlen}, done);
    case SYS_recvmsg:
      return rest_of_pieces({SYS_recvfrom, {file, 0, 0, arguments[2]}},
                            {message->msg_iov, message->msg_iovlen}, done);
    case SYS_getrandom:
      return rest_of_buffer(call, 0, done);
    case SYS_sendfile:
      return rest_of_count(call, 3, done);
    case SYS_copy_file_range:
      return rest_of_count(call, 4, done);
    default:
      return std::nullopt;
  }
}

std::optional<SystemCall> rest_of_transfer(const SystemCall& call, std::uint64_t done,
                                           std::uint64_t copy_size) {
  if (copies_within_file(call)) {
    SystemCall clipped = call;
    clipped.arguments[4] = copy_size;
    return rest_of_call(clipped, done);
  }
  const std::uint64_t file = call.arguments[0];
  const WholeOn files = whole_on(call);
  const bool is_whole = files == WholeOn::any ||
                        (files == WholeOn::endless_device && is_endless(status_of(file))) ||
                        (files == WholeOn::stream_socket && is_stream_socket(file)) ||
                        (files == WholeOn::all_but_pipes && !S_ISFIFO(status_of(file).st_mode));
  return is_whole ? rest_of_call(call, done) : std::nullopt;
}

}  // namespace tocsin::image
