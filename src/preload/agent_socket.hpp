#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <span>
#include <string_view>

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// The address of an agent's ReportSocket. Sending is safe in a signal handler and after vfork.
class AgentSocket {
 public:
  // Takes the socket's abstract name from the environment.
  void find(const char* variable) {
    const char* name = std::getenv(variable);
    if (name == nullptr || *name == '\0') return;
    size_ = offsetof(sockaddr_un, sun_path) + 1 +
            std::string_view(name).copy(address_.sun_path + 1, sizeof address_.sun_path - 1);
  }

  [[nodiscard]] bool is_found() const { return size_ != 0; }

  void send(std::span<iovec> parts) {
    const msghdr message{.msg_name = &address_,
                         .msg_namelen = size_,
                         .msg_iov = parts.data(),
                         .msg_iovlen = parts.size()};
    const long socket = ::syscall(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    TEMP_FAILURE_RETRY(::syscall(SYS_sendmsg, socket, &message, MSG_NOSIGNAL));
    ::syscall(SYS_close, socket);
  }

  // Sends an empty datagram, and returns once the agent has answered it, or seems to have gone.
  void ask() {
    constexpr timeval patience{.tv_sec = 60, .tv_usec = 0};
    const long socket = ::syscall(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    ::syscall(SYS_bind, socket, &address_, sizeof(sa_family_t));  // The kernel picks a name.
    ::syscall(SYS_setsockopt, socket, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    if (::syscall(SYS_connect, socket, &address_, size_) == 0 &&
        TEMP_FAILURE_RETRY(::syscall(SYS_sendto, socket, "", 0, MSG_NOSIGNAL, nullptr, 0)) == 0)
      TEMP_FAILURE_RETRY(::syscall(SYS_recvfrom, socket, nullptr, 0, 0, nullptr, nullptr));
    ::syscall(SYS_close, socket);
  }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_ = 0;
};

}  // namespace tocsin::preload
#pragma GCC visibility pop
