#include "snapshot/tracer/transfer_completion.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <tuple>
#include <vector>

#include "snapshot/family/remote.hpp"
#include "snapshot/image/short_transfer.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot {
namespace {

// Before Linux 5.15 the name of a local socket's protocol does not tell.
bool is_stream_socket(const std::string& link) {
  std::array<char, 32> name{};
  ::getxattr(link.c_str(), "system.sockprotoname", name.data(), name.size() - 1);
  const std::string_view protocol = name.data();
  return protocol.starts_with("TCP") || protocol == "UNIX-STREAM";
}

bool is_whole(pid_t thread, const image::SystemCall& call) {
  const auto link = [&](std::size_t argument) {
    return fmt::format("/proc/{}/fd/{}", thread, static_cast<int>(call.arguments[argument]));
  };
  // It asks no file server, which may have stalled.
  const auto status_of = [&](std::size_t argument) {
    struct statx status {};
    ::statx(AT_FDCWD, link(argument).c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status);
    struct stat brief {};
    brief.st_mode = status.stx_mode;
    brief.st_ino = status.stx_ino;
    brief.st_rdev = makedev(status.stx_rdev_major, status.stx_rdev_minor);
    return brief;
  };
  switch (image::whole_on(call)) {
    case image::WholeOn::any:
      return true;
    case image::WholeOn::endless_device:
      return image::is_endless(status_of(0));
    case image::WholeOn::stream_socket:
      return is_stream_socket(link(0));
    case image::WholeOn::all_but_pipes:
      // The first part of a copy within one file may have moved the end at which it was to stop.
      if (call.number == SYS_copy_file_range) return status_of(0).st_ino != status_of(2).st_ino;
      return !S_ISFIFO(status_of(0).st_mode);
    default:
      return false;
  }
}

}  // namespace

std::optional<image::SystemCall> rest_of_cut_transfer(pid_t thread, const user_regs_struct& r) {
  image::SystemCall call{static_cast<long>(r.orig_rax), {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}};
  if (static_cast<long>(r.rax) <= 0 || image::whole_on(call) == image::WholeOn::none)
    return std::nullopt;
  // A list of buffers has to be in this process.
  msghdr message{};
  std::vector<iovec> pieces;
  const auto fetch = [&](std::uint64_t address, std::size_t count) {
    for (std::size_t index = 0; index < std::min<std::size_t>(count, IOV_MAX); ++index) {
      pieces.push_back(
          family::read_remote<iovec>(thread, address + index * sizeof(iovec)).value_or(iovec{}));
    }
  };
  if (call.number == SYS_sendmsg || call.number == SYS_recvmsg) {
    message = family::read_remote<msghdr>(thread, r.rsi).value_or(message);
    fetch(image::as_argument(message.msg_iov), message.msg_iovlen);
    message = {.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    call.arguments[1] = image::as_argument(&message);
  } else if (call.number == SYS_writev || call.number == SYS_readv || call.number == SYS_preadv ||
             call.number == SYS_preadv2) {
    fetch(r.rsi, r.rdx);
    call.arguments[1] = image::as_argument(pieces.data());
    call.arguments[2] = pieces.size();
  }
  const std::optional<image::SystemCall> rest = image::rest_of_call(call, r.rax);
  return rest && is_whole(thread, call) ? rest : std::nullopt;
}

// A transfer that was short for a reason of its own meets that reason again, and keeps its count.
std::optional<TransferCompletion> TransferCompletion::begin(pid_t thread) {
  user_regs_struct own{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &own) != 0) return std::nullopt;
  const std::optional<image::SystemCall> rest = rest_of_cut_transfer(thread, own);
  if (!rest) return std::nullopt;

  user_regs_struct r = files::rewound(own);
  r.rax = rest->number;
  std::tie(r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9) = std::tuple_cat(rest->arguments);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &r);
  ::ptrace(PTRACE_SYSCALL, thread, nullptr, nullptr);
  return TransferCompletion(thread, own);
}

TransferCompletion::Step TransferCompletion::on_stop(bool is_at_call) {
  if (is_at_call && !has_entered_) {
    has_entered_ = true;
    ::ptrace(PTRACE_SYSCALL, thread_, nullptr, nullptr);
    return Step::running;
  }
  user_regs_struct result{};
  if (has_entered_) ::ptrace(PTRACE_GETREGS, thread_, nullptr, &result);
  const long count = std::max(static_cast<long>(result.rax), 0L);
  registers_.rax += count;
  ::ptrace(PTRACE_SETREGS, thread_, nullptr, &registers_);
  return count > 0 ? Step::piece_done : Step::cut_short;
}

}  // namespace tocsin::snapshot
