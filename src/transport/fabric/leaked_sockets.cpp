#include "transport/fabric/leaked_sockets.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>

namespace tocsin::transport {

void close_leaked_sockets(ByteView name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    const int number = std::atoi(entry->path().filename().c_str());
    std::array<std::byte, sizeof(sockaddr_in6)> address{};
    socklen_t size = address.size();
    if (::getsockname(number, reinterpret_cast<sockaddr*>(address.data()), &size) < 0) continue;
    if (size <= address.size() && std::ranges::equal(std::span(address).first(size), name))
      ::close(number);
  }
}

}  // namespace tocsin::transport
