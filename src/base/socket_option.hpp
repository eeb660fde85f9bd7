#pragma once

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdint>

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

// Lets the kernel queue no more unsent bytes than the connection now sends in 200 ms. Otherwise
// each of the connections that share a full port keeps megabytes, and after the job has stopped
// sending, the port stays full for many seconds. Call it now and then while the socket is in use.
inline void limit_unsent_bytes(int socket) {
  // The rate of a connection with nothing to send says little of what its next burst will meet.
  if (int unsent = 0; ::ioctl(socket, SIOCOUTQNSD, &unsent) < 0 || unsent == 0) return;
  constexpr std::uint64_t bytes_min = 32 << 10;
  constexpr std::uint64_t bytes_max = 1 << 30;
  const tcp_info info = tcp_info_of(socket);
  const std::uint64_t window = std::uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const std::uint64_t bytes = window * (200ms / 1us) / std::max(info.tcpi_rtt, 1U);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT,
             static_cast<int>(std::clamp(bytes, bytes_min, bytes_max)));
}

}  // namespace tocsin
