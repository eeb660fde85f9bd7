#pragma once

#include <sys/time.h>

#include <array>
#include <cstdint>

namespace tocsin::image {

// The values of all options that a program can set on a Unix socket without privilege.
class SocketOptions {
 public:
  static constexpr std::size_t count = 21;

  [[nodiscard]] static SocketOptions of(int socket);
  // An option that this host's kernel lacks or forbids is left as it is.
  void apply_to(int socket) const;

 private:
  using Value = std::array<std::int32_t, sizeof(timeval) / sizeof(std::int32_t)>;

  std::array<Value, count> values_{};
};

}  // namespace tocsin::image
