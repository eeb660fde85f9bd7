#include "agent/network/port_meter.hpp"

#include <array>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::agent {
namespace {

// Received and sent by all interfaces but loopback. It is 0 if the kernel does not tell.
std::uint64_t bytes_moved() {
  std::ifstream table("/proc/net/dev");
  std::uint64_t total = 0;
  for (std::string line; std::getline(table, line);) {
    const std::size_t colon = line.find(':');
    if (colon == std::string::npos || line.substr(0, colon).ends_with(" lo")) continue;
    std::istringstream counters(line.substr(colon + 1));
    std::array<std::uint64_t, 9> columns{};  // Eight on receiving, and then the bytes sent.
    for (std::uint64_t& column : columns) counters >> column;
    total += columns.front() + columns.back();
  }
  return total;
}

}  // namespace

bool PortMeter::is_busy(Instant now) {
  if (now < sampled_at_ + 1s) return is_busy_;
  const std::uint64_t before = std::exchange(bytes_, bytes_moved());
  const auto milliseconds =
      static_cast<std::uint64_t>((now - std::exchange(sampled_at_, now)) / 1ms);
  is_busy_ =
      before > 0 && bytes_ >= before + protocol::thresholds::busy_port_rate * milliseconds / 1000;
  return is_busy_;
}

}  // namespace tocsin::agent
