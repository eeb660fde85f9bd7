#include "base/send_progress.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstring>

namespace tocsin {
namespace {

// Offsets in the kernel's tcp_info, which only grows. An old kernel's headers lack the last field.
constexpr std::size_t snd_mss_offset = 16;
constexpr std::size_t total_retrans_offset = 100;
constexpr std::size_t bytes_acked_offset = 120;
constexpr std::size_t data_segs_out_offset = 156;
constexpr std::size_t rwnd_limited_offset = 176;
constexpr std::size_t delivered_offset = 192;
constexpr std::size_t snd_wnd_offset = 228;

using TcpInfo = std::array<std::byte, snd_wnd_offset + sizeof(std::uint32_t)>;

template <typename Field>
Field field_at(const TcpInfo& info, std::size_t offset) {
  Field field;
  std::memcpy(&field, info.data() + offset, sizeof field);
  return field;
}

}  // namespace

std::optional<SendProgress> send_progress_of(int socket) {
  TcpInfo info{};
  socklen_t size = info.size();
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, info.data(), &size) < 0 ||
      size < rwnd_limited_offset + sizeof(std::uint64_t)) {
    return std::nullopt;
  }
  SendProgress progress{.bytes_acknowledged = field_at<std::uint64_t>(info, bytes_acked_offset),
                        .segment_size = field_at<std::uint32_t>(info, snd_mss_offset),
                        .window_limited_us = field_at<std::uint64_t>(info, rwnd_limited_offset)};
  if (size == info.size()) progress.window = field_at<std::uint32_t>(info, snd_wnd_offset);
  return progress;
}

SegmentTotals segment_totals_of(int socket) {
  TcpInfo info{};
  socklen_t size = info.size();
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, info.data(), &size) < 0 ||
      size < delivered_offset + sizeof(std::uint32_t)) {
    return {};
  }
  return {.sent = field_at<std::uint32_t>(info, data_segs_out_offset),
          .resent = field_at<std::uint32_t>(info, total_retrans_offset),
          .delivered = field_at<std::uint32_t>(info, delivered_offset)};
}

}  // namespace tocsin
