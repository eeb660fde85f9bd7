#include "agent/network/endpoint.hpp"

#include <netdb.h>

#include <array>
#include <memory>

#include "agent/network/connector.hpp"

namespace tocsin::agent {

std::string endpoint_of(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  ::getnameinfo(address.get(), address.length, host.data(), host.size(), nullptr, 0,
                NI_NUMERICHOST);
  return host.data() + (' ' + std::to_string(address.port()));
}

bool is_listening_at(const std::string& endpoint) {
  const std::size_t space = endpoint.find(' ');
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (space == endpoint.npos ||
      ::getaddrinfo(endpoint.substr(0, space).c_str(), &endpoint[space + 1], &hints, &found) != 0)
    return false;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> address(found, ::freeaddrinfo);

  Descriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval patience{.tv_sec = 2};  // Enough for one lost SYN.
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  if (::connect(socket.get(), address->ai_addr, address->ai_addrlen) < 0) return false;
  abandon(std::move(socket));
  return true;
}

}  // namespace tocsin::agent
