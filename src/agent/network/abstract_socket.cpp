#include "agent/network/abstract_socket.hpp"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <array>
#include <cstddef>
#include <cstring>
#include <fstream>

#include "base/descriptor.hpp"
#include "base/same_user_peer.hpp"

namespace tocsin::agent {
namespace {

// UDIAG_SHOW_UID and UNIX_DIAG_UID, which older headers lack.
constexpr std::uint32_t show_owner = 0x40;
constexpr std::uint16_t owner_attribute = 7;

bool shows_other_user_at(const nlmsghdr* message, const std::string& name) {
  const auto* socket = static_cast<const unix_diag_msg*>(NLMSG_DATA(message));
  bool has_name = false;
  uid_t owner = ::geteuid();
  auto left = static_cast<int>(NLMSG_PAYLOAD(message, sizeof *socket));
  for (const auto* attribute = reinterpret_cast<const rtattr*>(socket + 1); RTA_OK(attribute, left);
       attribute = RTA_NEXT(attribute, left)) {
    const std::string_view value(static_cast<const char*>(RTA_DATA(attribute)),
                                 RTA_PAYLOAD(attribute));
    if (attribute->rta_type == UNIX_DIAG_NAME) has_name = value == '\0' + name;
    if (attribute->rta_type == owner_attribute) std::memcpy(&owner, value.data(), sizeof owner);
  }
  return socket->udiag_type == SOCK_SEQPACKET && has_name && owner != ::geteuid();
}

// See sock_diag(7).
bool is_listed_as_other_users(const std::string& name) {
  struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = AF_UNIX,
             .udiag_states = 1U << TCP_LISTEN,
             .udiag_show = UDIAG_SHOW_NAME | show_owner}};
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(kernel.get(), &request, sizeof request, 0) < 0) return false;
  alignas(nlmsghdr) std::array<char, 32768> reply{};
  for (ssize_t left = 0; (left = ::recv(kernel.get(), reply.data(), reply.size(), 0)) > 0;) {
    for (auto* message = reinterpret_cast<nlmsghdr*>(reply.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      if (message->nlmsg_type != SOCK_DIAG_BY_FAMILY) return false;
      if (shows_other_user_at(message, name)) return true;
    }
  }
  return false;
}

}  // namespace

SocketAddress abstract_address(const std::string& name) {
  SocketAddress address;
  auto& local = reinterpret_cast<sockaddr_un&>(address.storage);
  local.sun_family = AF_UNIX;
  address.length = offsetof(sockaddr_un, sun_path) + 1 +
                   name.copy(local.sun_path + 1, sizeof local.sun_path - 1);
  return address;
}

std::set<std::string> abstract_sockets_named(const std::string& prefix) {
  std::set<std::string> names;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t found = line.find(" @" + prefix);
    if (found != std::string::npos) names.insert(line.substr(found + 2));
  }
  return names;
}

std::optional<pid_t> find_own_listener(const std::string& name) {
  const SocketAddress address = abstract_address(name);
  const Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), address.get(), address.length) == 0)
    return same_user_peer_pid(socket.get());
  return errno == EAGAIN && !is_listed_as_other_users(name) ? std::optional(0) : std::nullopt;
}

}  // namespace tocsin::agent
