#include "agent/code/report_socket.hpp"

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

// More than the kernel queues (net.unix.max_dgram_qlen), yet busy senders cannot hold the loop.
constexpr int reports_per_turn = 1024;

}  // namespace

ReportSocket::ReportSocket(EventLoop& loop, std::size_t size_max,
                           std::function<void(std::string_view)> on_report,
                           const std::string& wanted_name)
    : size_max_(size_max), on_report_(std::move(on_report)) {
  constexpr std::string_view action = "open a socket for the ranks' reports";
  Descriptor socket(
      checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), action));
  const int on = 1;
  checked(::setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on), action);
  const AbstractAddress wanted(wanted_name);
  const bool is_bound =
      !wanted_name.empty() && ::bind(socket.get(), wanted.get(), wanted.size) == 0;
  name_ = is_bound ? wanted_name : bind_to_free_name(socket.get(), action);
  socket_ = IoWatcher(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { receive(); });
}

void ReportSocket::receive() {
  const auto buffer = std::make_unique_for_overwrite<char[]>(size_max_);
  for (int count = 0; count < reports_per_turn; ++count) {
    iovec part{buffer.get(), size_max_};
    // With room for the credentials alone, the kernel drops any descriptors that were sent along.
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred))> control{};
    msghdr message{.msg_name = &sender_address_.address,
                   .msg_namelen = sizeof sender_address_.address,
                   .msg_iov = &part,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
    if (size < 0) return;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS) continue;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    sender_ = sender.pid;
    sender_address_.size = message.msg_namelen;
    if (sender.uid == ::getuid()) on_report_({buffer.get(), static_cast<std::size_t>(size)});
  }
}

std::function<void()> ReportSocket::answer() const {
  return [this, to = sender_address_] {
    std::ignore = ::sendto(socket_.get(), "", 0, MSG_NOSIGNAL, to.get(), to.size);
  };
}

}  // namespace tocsin::agent
