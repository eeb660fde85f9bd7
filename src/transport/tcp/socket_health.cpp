#include "transport/tcp/socket_health.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/socket_option.hpp"
#include "transport/tcp/record.hpp"

namespace tocsin::transport {
namespace {

// Consecutive tries. Random loss of 10% reaches this now and then, so it only starts a stall timer.
constexpr int unanswered_max = 3;

// Heavy loss can inflate the retransmission timeout so far that three tries take a minute.
constexpr unsigned idle_milliseconds_max = 1500;

bool stays_on_this_machine(int socket) {
  sockaddr_in here{};
  sockaddr_in there{};
  socklen_t size = sizeof here;
  return getsockname(socket, reinterpret_cast<sockaddr*>(&here), &size) == 0 &&
         here.sin_family == AF_INET &&
         getpeername(socket, reinterpret_cast<sockaddr*>(&there), &size) == 0 &&
         here.sin_addr.s_addr == there.sin_addr.s_addr;
}

}  // namespace

void tune_socket(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // On a lossy network, some connection of a large job loses a segment in nearly every time step,
  // and all ranks wait for its retransmission.
  shorten_retransmission_timeout(socket);
  // Within a machine there is no network to congest, and a default such as BBR paces by timers.
  // Reno is the one algorithm that every user may choose.
  if (stays_on_this_machine(socket)) setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 5);
  // TCP_USER_TIMEOUT would also end a healthy connection whose receiver is computing and has closed
  // its window.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
}

bool is_silent(int socket) {
  // A peer with a zero window still answers window probes, which resets their count.
  const tcp_info info = tcp_info_of(socket);
  const bool awaits_long_timeout =
      info.tcpi_unacked > 0 &&
      std::min(info.tcpi_last_data_sent, info.tcpi_last_ack_recv) > idle_milliseconds_max;
  return info.tcpi_retransmits + info.tcpi_probes >= unanswered_max || awaits_long_timeout;
}

std::size_t record_size_for(int socket, std::size_t payload_size) {
  constexpr std::size_t round_trips = 4;
  if (payload_size <= payload_max) return payload_size;
  const tcp_info info = tcp_info_of(socket);
  const std::size_t window = std::size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const std::size_t wanted = window == 0 ? zero_copy_record_max : round_trips * window;
  return std::min(payload_size, std::clamp(wanted, payload_max, zero_copy_record_max));
}

}  // namespace tocsin::transport
