#pragma once

#include <sys/socket.h>

namespace tocsin {

// A kernel that lacks the option leaves the socket as it was.
inline void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

}  // namespace tocsin
