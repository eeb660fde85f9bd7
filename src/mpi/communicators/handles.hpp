#pragma once

#include <mpi.h>

#include <array>
#include <string>

#include "messaging/groups/communicator.hpp"
#include "mpi/attributes/attributes.hpp"
#include "mpi/errors/errhandler.hpp"

namespace tocsin::mpi {

class AttachedBuffer;

// The state that the MPI binding attaches to a communicator, opaque to the layers below.
struct CommMetadata : messaging::BindingState {
  MPI_Comm handle = MPI_COMM_NULL;  // Reset when freed, though requests may still refer to it.
  std::string name;
  Errhandler errhandler;
  Attributes attributes{AttributeOwner::comm};
  std::shared_ptr<AttachedBuffer> buffer;
  messaging::SessionId session = messaging::SessionId::world;
  // The first death or revoke that has ended a freed request or a buffered send.
  messaging::Status dropped;
};

[[nodiscard]] inline CommMetadata& metadata(const messaging::Communicator& comm) {
  return static_cast<CommMetadata&>(*comm.binding_state);
}

// MPI_COMM_WORLD and MPI_COMM_SELF, whose handles are consecutive.
inline constinit std::array<messaging::Communicator*, 2> predefined_comms{};

[[nodiscard]] inline unsigned predefined_index(MPI_Comm handle) {
  return static_cast<unsigned>(handle) - static_cast<unsigned>(MPI_COMM_WORLD);
}

[[nodiscard]] messaging::Communicator& to_created_comm(MPI_Comm handle, const char* argument);

[[nodiscard]] inline messaging::Communicator& to_comm(MPI_Comm handle, const char* argument) {
  const unsigned index = predefined_index(handle);
  return index < predefined_comms.size() ? *predefined_comms[index]
                                         : to_created_comm(handle, argument);
}

// Null if `handle` is not a communicator.
[[nodiscard]] messaging::Communicator* find_comm(MPI_Comm handle);

void require_intra(const messaging::Communicator& comm, const char* argument);
void require_inter(const messaging::Communicator& comm, const char* argument);

void open_predefined(MPI_Comm handle, const char* name, messaging::CommunicatorRef comm);
// A spawned process's intercommunicator to its parents. The handle is null once that is freed.
void open_parent(messaging::CommunicatorRef comm);
[[nodiscard]] MPI_Comm parent_handle();

// A new handle for `comm`, which inherits the error handler of `parent`. MPI_COMM_NULL if `comm` is
// null.
[[nodiscard]] MPI_Comm add_comm(messaging::CommunicatorRef comm,
                                const messaging::Communicator& parent);

// `add_comm` in two steps, for a nonblocking call, which returns a handle before the communicator
// exists. Binding a null communicator releases the handle.
[[nodiscard]] MPI_Comm reserve_comm(const messaging::Communicator& parent);
void bind_comm(MPI_Comm handle, messaging::CommunicatorRef comm);
// The same for a handle that was returned in `*variable`, which is set to null if `comm` is.
void bind_returned_comm(MPI_Comm handle, MPI_Comm* variable, messaging::CommunicatorRef comm);
// Also accepts a handle that is reserved but not yet bound.
[[nodiscard]] CommMetadata& to_metadata(MPI_Comm handle, const char* argument);

// Deletes its attributes, and sets the handle to null.
Result remove_comm(MPI_Comm& handle);

}  // namespace tocsin::mpi
