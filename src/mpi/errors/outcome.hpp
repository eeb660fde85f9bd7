#pragma once

#include <optional>

#include "messaging/engine/request.hpp"
#include "messaging/groups/communicator.hpp"
#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

// The failure of an operation on `comm`. Since the program is about to hear of any death in it,
// that process is fenced. The peer and the tag are for the message; wildcards are left out of it.
[[nodiscard, gnu::cold]] Failure failure_of(messaging::Communicator& comm,
                                            const messaging::Status& status,
                                            std::optional<int> peer = std::nullopt,
                                            std::optional<int> tag = std::nullopt);

inline Result outcome(messaging::Communicator& comm, const messaging::Status& status,
                      std::optional<int> peer = std::nullopt,
                      std::optional<int> tag = std::nullopt) {
  if (status.ok()) [[likely]] {
    return {};
  }
  return failure_of(comm, status, peer, tag);
}

}  // namespace tocsin::mpi
