#pragma once

#include <mpi.h>

#include <memory>
#include <vector>

#include "mpi/errors/errhandler.hpp"

namespace tocsin::mpi {

class AttachedBuffer;

// The object behind an MPI_Session. All sessions of a process share one engine.
struct Session {
  Errhandler errhandler;
  std::shared_ptr<AttachedBuffer> buffer;
};

// Null if `handle` is not a session.
[[nodiscard]] Session* find_session(MPI_Session handle);
[[nodiscard]] Session& to_session(MPI_Session handle, const char* argument);
[[nodiscard]] const std::vector<Session*>& all_sessions();

}  // namespace tocsin::mpi
