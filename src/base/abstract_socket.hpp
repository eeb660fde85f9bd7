#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace tocsin {

// In a sockaddr_un, an abstract name follows a zero byte.
inline constexpr std::size_t abstract_name_offset = offsetof(sockaddr_un, sun_path) + 1;

struct AbstractAddress {
  explicit AbstractAddress(std::string_view name)
      : size(abstract_name_offset + name.copy(address.sun_path + 1, sizeof address.sun_path - 1)) {}
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t size;
};

// Binds a Unix socket to an abstract name, and returns that. The kernel picks a free one, so nobody
// can have taken it first. Throws Error.
[[nodiscard]] inline std::string bind_to_free_name(int socket, std::string_view action) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t size = sizeof address;
  checked(::bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof(sa_family_t)), action);
  checked(::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), action);
  return {address.sun_path + 1, size - abstract_name_offset};
}

}  // namespace tocsin
