#pragma once

#include <mpi.h>

#include <string>

#include "messaging/groups/communicator.hpp"
#include "mpi/attributes/attributes.hpp"
#include "mpi/errors/errhandler.hpp"
#include "mpi/info/info.hpp"

namespace tocsin::mpi {

// What MPI hangs on a communicator, and the layers below know nothing of.
struct Decorations : messaging::FrontEnd {
  MPI_Comm handle = MPI_COMM_NULL;  // Null again once freed, while requests still refer to it.
  std::string name;
  Errhandler errhandler;
  Attributes attributes{AttributeOwner::comm};
  Info hints;
};

[[nodiscard]] inline Decorations& decorations(const messaging::Communicator& comm) {
  return static_cast<Decorations&>(*comm.front_end);
}

// Null if `handle` is no communicator.
[[nodiscard]] messaging::Communicator* find_comm(MPI_Comm handle);
[[nodiscard]] messaging::Communicator& to_comm(MPI_Comm handle, const char* argument);

void open_predefined(MPI_Comm handle, const char* name, messaging::CommunicatorRef comm);

// A handle for `comm`, which inherits the error handler of `parent`. MPI_COMM_NULL for nothing.
[[nodiscard]] MPI_Comm add_comm(messaging::CommunicatorRef comm,
                                const messaging::Communicator& parent);

// The same in two steps, for a nonblocking call, which must name its result before that exists.
[[nodiscard]] MPI_Comm reserve_comm();
void settle_comm(MPI_Comm& handle, messaging::CommunicatorRef comm, const Errhandler& errhandler);

// Deletes its attributes, and sets the handle to null.
Result remove_comm(MPI_Comm& handle);

}  // namespace tocsin::mpi
