#include "mpi/communicators/handles.hpp"

#include <map>
#include <memory>

#include <utility>

#include "base/lent_variable.hpp"
#include "mpi/entry/handle_table.hpp"

namespace tocsin::mpi {
namespace {

constinit HandleTable<messaging::CommunicatorRef> comms(MPI_COMM_NULL, MPI_ERR_COMM,
                                                        "a communicator");

MPI_Comm to_parents = MPI_COMM_NULL;

// Never destroyed, like the table.
std::map<MPI_Comm, std::unique_ptr<CommMetadata>>& reserved() {
  static auto& by_handle = *new std::map<MPI_Comm, std::unique_ptr<CommMetadata>>;
  return by_handle;
}

}  // namespace

messaging::Communicator* find_comm(MPI_Comm handle) {
  if (predefined_index(handle) < predefined_comms.size())
    return predefined_comms[predefined_index(handle)];
  const auto* found = comms.find(handle);
  return found != nullptr ? found->get() : nullptr;
}

messaging::Communicator& to_created_comm(MPI_Comm handle, const char* argument) {
  return *comms.at(handle, argument);
}

void require_intra(const messaging::Communicator& comm, const char* argument) {
  if (comm.is_inter()) reject(MPI_ERR_COMM, "{} must not be an intercommunicator", argument);
}

void require_inter(const messaging::Communicator& comm, const char* argument) {
  if (!comm.is_inter()) reject(MPI_ERR_COMM, "{} must be an intercommunicator", argument);
}

void open_predefined(MPI_Comm handle, const char* name, messaging::CommunicatorRef comm) {
  comm->binding_state = std::make_unique<CommMetadata>();
  metadata(*comm).handle = handle;
  metadata(*comm).name = name;
  predefined_comms[predefined_index(handle)] = comm.get();
  static_cast<void>(comms.add(std::move(comm)));  // The table keeps it alive.
}

void open_parent(messaging::CommunicatorRef comm) {
  to_parents = add_comm(std::move(comm), to_comm(MPI_COMM_SELF, "comm"));
  metadata(to_comm(to_parents, "parent")).name = "MPI_COMM_PARENT";
}

MPI_Comm parent_handle() { return to_parents; }

MPI_Comm add_comm(messaging::CommunicatorRef comm, const messaging::Communicator& parent) {
  if (!comm) return MPI_COMM_NULL;
  const MPI_Comm handle = reserve_comm(parent);
  bind_comm(handle, std::move(comm));
  return handle;
}

MPI_Comm reserve_comm(const messaging::Communicator& parent) {
  auto made = std::make_unique<CommMetadata>();
  made->errhandler = metadata(parent).errhandler;
  made->session = metadata(parent).session;
  const MPI_Comm handle = made->handle = comms.reserve();
  reserved()[handle] = std::move(made);
  return handle;
}

void bind_comm(MPI_Comm handle, messaging::CommunicatorRef comm) {
  const auto reservation = reserved().extract(handle);
  if (comm) comm->binding_state = std::move(reservation.mapped());
  comms.bind_handle(handle, std::move(comm));
}

// The variable comes last: its memory may now be a frame of ours that holds a copy of the handle.
void bind_returned_comm(MPI_Comm handle, MPI_Comm* variable, messaging::CommunicatorRef comm) {
  const bool has_failed = !comm;
  bind_comm(handle, std::move(comm));
  if (has_failed) replace_if_unchanged(variable, handle, MPI_COMM_NULL);
}

CommMetadata& to_metadata(MPI_Comm handle, const char* argument) {
  const auto found = reserved().find(handle);
  return found != reserved().end() ? *found->second : metadata(to_comm(handle, argument));
}

Result remove_comm(MPI_Comm& handle) {
  if (predefined_index(handle) < predefined_comms.size()) {
    reject(MPI_ERR_COMM, "comm is predefined, and cannot be freed");
  }
  CommMetadata& freed = metadata(to_comm(handle, "comm"));
  Result result = freed.attributes.clear(handle);
  if (result.failed()) return result;
  freed.handle = MPI_COMM_NULL;
  if (handle == to_parents) to_parents = MPI_COMM_NULL;
  comms.remove(handle, "comm");
  return {};
}

}  // namespace tocsin::mpi
