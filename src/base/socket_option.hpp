#pragma once

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/time.hpp"

namespace tocsin {

// A kernel that lacks the option leaves the socket as it was, and the result is false.
inline bool set_option(int socket, int level, int name, int value) {
  return ::setsockopt(socket, level, name, &value, sizeof value) == 0;
}

// Lowers TCP's minimum retransmission timeout from 200 ms to 20 ms. The kernel shortens its delayed
// ACKs to match, so call this at both ends.
inline bool shorten_retransmission_timeout(int socket) {
  constexpr int rto_min_option = 45;  // TCP_RTO_MIN_US, which kernels before 6.15 lack.
  return set_option(socket, IPPROTO_TCP, rto_min_option, 20ms / 1us);
}

// The bytes written to a TCP socket that the peer's kernel has not acknowledged. 0 on failure.
[[nodiscard]] inline std::size_t send_queue_size(int socket) {
  int size = 0;
  return ::ioctl(socket, SIOCOUTQ, &size) == 0 ? size : 0;
}

// All zeros on failure.
[[nodiscard]] inline tcp_info tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace tocsin
