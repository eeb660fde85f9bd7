#include "agent/network/port_meter.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/descriptor.hpp"

namespace tocsin::agent {
namespace {

bool is_same_host(const sockaddr& one, const sockaddr& other) {
  if (one.sa_family != other.sa_family) return false;
  if (one.sa_family == AF_INET) {
    return reinterpret_cast<const sockaddr_in&>(one).sin_addr.s_addr ==
           reinterpret_cast<const sockaddr_in&>(other).sin_addr.s_addr;
  }
  return std::memcmp(&reinterpret_cast<const sockaddr_in6&>(one).sin6_addr,
                     &reinterpret_cast<const sockaddr_in6&>(other).sin6_addr,
                     sizeof(in6_addr)) == 0;
}

// Empty if there is none, as behind NAT.
std::string interface_with(const SocketAddress& address) {
  const auto& v4 = reinterpret_cast<const sockaddr_in&>(address.storage);
  if (v4.sin_family == AF_INET && ntohl(v4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET)
    return "lo";
  ifaddrs* all = nullptr;
  if (address.length == 0 || ::getifaddrs(&all) != 0) return {};
  std::string name;
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && is_same_host(*each->ifa_addr, *address.get()))
      name = each->ifa_name;
  }
  ::freeifaddrs(all);
  return name.substr(0, name.find(':'));  // "eth0:1" is a label of eth0.
}

std::uint64_t mtu_of(const std::string& interface) {
  constexpr std::uint64_t usual = 1500;
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ::ioctl(socket.get(), SIOCGIFMTU, &request) == 0 ? request.ifr_mtu : usual;
}

// By all of this machine's TCP connections. It is 0 if the kernel does not tell.
std::uint64_t segments_resent() {
  std::ifstream table("/proc/net/snmp");
  for (std::string names, values; std::getline(table, names) && std::getline(table, values);) {
    std::istringstream name_list(names);
    std::istringstream value_list(values);
    for (std::string name, value; name_list >> name && value_list >> value;) {
      if (name == "RetransSegs") return std::strtoull(value.c_str(), nullptr, 10);
    }
  }
  return 0;
}

}  // namespace

PortMeter::PortMeter(const SocketAddress& own_address)
    : own_interface_(interface_with(own_address)), segment_size_(mtu_of(own_interface_)) {}

// Received and sent. Both counts are 0 if the kernel does not tell.
PortMeter::Traffic PortMeter::bytes_moved() const {
  std::ifstream table("/proc/net/dev");
  Traffic total;
  for (std::string line; std::getline(table, line);) {
    const std::size_t colon = line.find(':');
    if (colon == std::string::npos) continue;
    const std::size_t begin = line.find_first_not_of(' ');
    const std::string name = line.substr(begin, colon - begin);
    if (name == "lo") continue;
    std::istringstream counters(line.substr(colon + 1));
    std::array<std::uint64_t, 9> columns{};  // Eight on receiving, and then the bytes sent.
    for (std::uint64_t& column : columns) counters >> column;
    total.machine += columns.front() + columns.back();
    if (!own_interface_.empty() && name != own_interface_) continue;
    total.own_port.received += columns.front();
    total.own_port.sent += columns.back();
  }
  return total;
}

PortMeter::Traffic PortMeter::rates(Instant now) {
  if (now < sampled_at_ + 1s) return rates_;
  const Traffic before = std::exchange(bytes_, bytes_moved());
  const auto milliseconds =
      static_cast<std::uint64_t>((now - std::exchange(sampled_at_, now)) / 1ms);
  const auto rate = [milliseconds](std::uint64_t from, std::uint64_t to) {
    return from > 0 && to > from ? (to - from) * 1000 / milliseconds : 0;
  };
  rates_ = {rate(before.machine, bytes_.machine),
            {rate(before.own_port.received, bytes_.own_port.received),
             rate(before.own_port.sent, bytes_.own_port.sent)},
            std::exchange(job_bytes_, 0) * 1000 / milliseconds};
  // What a bad port loses, and what is sent again in its place, is no load that it carries.
  const std::uint64_t resent_before = std::exchange(segments_resent_, segments_resent());
  const std::uint64_t wasted =
      (segments_resent_ - resent_before) * 2 * segment_size_ * 1000 / milliseconds;
  rates_.own_port.sent -= std::min(rates_.own_port.sent, wasted);
  return rates_;
}

}  // namespace tocsin::agent
