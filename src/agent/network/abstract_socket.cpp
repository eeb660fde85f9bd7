#include "agent/network/abstract_socket.hpp"

#include <sys/un.h>

#include <cstddef>
#include <fstream>

namespace tocsin::agent {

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

}  // namespace tocsin::agent
