#pragma once

#include "messaging/datatypes/buffer.hpp"
#include "messaging/groups/communicator.hpp"

namespace tocsin::mpi {

// Copies a message and sends the copy in the background. Only a failure that is known at once is
// returned. Rejects the call if the attached buffer has no room.
[[nodiscard]] messaging::Status send_buffered(messaging::Communicator& comm, int dest, int tag,
                                              messaging::ConstBuffer data);

}  // namespace tocsin::mpi
