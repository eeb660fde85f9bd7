#include "snapshot/image/socket_options.hpp"

#include <sys/socket.h>

#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constexpr int pass_pidfd = 76;   // SO_PASSPIDFD, which Linux 6.5 added.
constexpr int pass_rights = 83;  // SO_PASSRIGHTS, which Linux 6.16 added.

constexpr auto names = std::to_array<int>(
    {SO_RCVTIMEO,    SO_SNDTIMEO,     SO_RCVBUF,   SO_SNDBUF,    SO_RCVLOWAT,  SO_PEEK_OFF,
     SO_PASSCRED,    SO_PASSSEC,      pass_pidfd,  pass_rights,  SO_OOBINLINE, SO_TIMESTAMP,
     SO_TIMESTAMPNS, SO_TIMESTAMPING, SO_LINGER,   SO_KEEPALIVE, SO_REUSEADDR, SO_REUSEPORT,
     SO_PRIORITY,    SO_BROADCAST,    SO_DONTROUTE});
static_assert(names.size() == SocketOptions::count);

constexpr std::int32_t unknown = INT32_MIN;  // Stands for an option that the kernel lacks.

}  // namespace

SocketOptions SocketOptions::of(int socket) {
  SocketOptions options;
  for (std::size_t index = 0; index < count; ++index) {
    Value& value = options.values_[index];
    socklen_t size = sizeof value;
    if (raw::getsockopt(socket, SOL_SOCKET, names[index], value.data(), &size) < 0)
      value[0] = unknown;
  }
  return options;
}

void SocketOptions::apply_to(int socket) const {
  const SocketOptions present = of(socket);
  for (std::size_t index = 0; index < count; ++index) {
    Value value = values_[index];
    if (value == present.values_[index] || value[0] == unknown) continue;
    // The kernel doubles the size that it is asked for.
    if (names[index] == SO_RCVBUF || names[index] == SO_SNDBUF) value[0] /= 2;
    ::setsockopt(socket, SOL_SOCKET, names[index], value.data(), sizeof value);
  }
}

}  // namespace tocsin::image
