#include "transport/fabric/leaked_sockets.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <vector>

namespace tocsin::transport {
namespace {

int option_of(int socket, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  ::getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

bool is_listening(int socket) { return option_of(socket, SO_ACCEPTCONN) != 0; }

std::vector<int> tcp_sockets_at(ByteView name) {
  std::vector<int> sockets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    const int number = std::atoi(entry->path().filename().c_str());
    std::array<std::byte, sizeof(sockaddr_in6)> address{};
    socklen_t size = address.size();
    if (::getsockname(number, reinterpret_cast<sockaddr*>(address.data()), &size) < 0) continue;
    if (size <= address.size() && std::ranges::equal(std::span(address).first(size), name) &&
        option_of(number, SO_TYPE) == SOCK_STREAM) {
      sockets.push_back(number);
    }
  }
  return sockets;
}

}  // namespace

void close_with_leaked_sockets(ByteView name, const std::function<void()>& close_endpoint) {
  const bool has_listener = std::ranges::any_of(tcp_sockets_at(name), is_listening);
  close_endpoint();
  if (!has_listener) return;
  const std::vector<int> left = tcp_sockets_at(name);
  if (std::ranges::any_of(left, is_listening)) return;  // It was not the endpoint's.
  for (const int socket : left) ::close(socket);
}

}  // namespace tocsin::transport
