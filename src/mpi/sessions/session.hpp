#pragma once

#include <mpi.h>

#include <memory>
#include <vector>

#include "messaging/groups/group.hpp"
#include "mpi/errors/errhandler.hpp"

namespace tocsin::mpi {

class AttachedBuffer;

// The object behind an MPI_Session. All sessions of a process share one engine.
struct Session {
  messaging::SessionId id;
  Errhandler errhandler;
  std::shared_ptr<AttachedBuffer> buffer;
};

// Null if `handle` is not a session.
[[nodiscard]] Session* find_session(MPI_Session handle);
[[nodiscard]] Session& to_session(MPI_Session handle, const char* argument);
// Null for the world, and once the session has ended.
[[nodiscard]] Session* find_session(messaging::SessionId id);

}  // namespace tocsin::mpi
