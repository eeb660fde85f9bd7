#include "base/trickle_detector.hpp"

#include <algorithm>
#include <array>
#include <string_view>

#include "base/send_progress.hpp"
#include "base/socket_option.hpp"

namespace tocsin {
namespace {

constexpr Duration sample_interval = 900ms;
constexpr std::uint64_t trickle_bytes_max = 128 << 10;

// Choosing an algorithm resets its state. Every user may choose Reno, and the system's default.
void restart_bbr(int socket) {
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), size);
}

}  // namespace

bool TrickleDetector::check(int socket, Instant now) {
  if (now < sampled_at_ + sample_interval) return false;
  const std::optional<SendProgress> progress = send_progress_of(socket);
  if (!progress) return false;
  // After a reconnection the difference wraps round, and so is large.
  const bool is_slow =
      progress->bytes_acknowledged - acknowledged_ < std::min(queued_, trickle_bytes_max);
  const bool is_window_closed = progress->window && *progress->window < progress->segment_size;
  // Where the kernel hides the window, it still tells whether the sender has had to wait for it.
  const bool has_waited = !progress->window && progress->window_limited_us != window_limited_us_;
  sampled_at_ = now;
  acknowledged_ = progress->bytes_acknowledged;
  window_limited_us_ = progress->window_limited_us;
  queued_ = is_window_closed ? 0 : send_queue_size(socket);
  if (!is_slow || is_window_closed || has_waited) return false;
  restart_bbr(socket);
  return true;
}

}  // namespace tocsin
