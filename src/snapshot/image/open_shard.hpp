#pragma once

#include <fcntl.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {

// Takes over the descriptor of a shard that the agent has sent, and returns one that has `access`,
// or -1. For a file in the checkpoint folder the agent sends an O_PATH descriptor, since to close
// any other would make it wait for the file server.
[[nodiscard]] inline int open_shard(int sent, int access) {
  if ((raw::fcntl(sent, F_GETFL) & O_PATH) == 0) return sent;
  const raw::File handle(sent);
  return raw::open(ShortText("/proc/thread-self/fd/{}", sent).c_str(), access | O_CLOEXEC);
}

}  // namespace tocsin::image
