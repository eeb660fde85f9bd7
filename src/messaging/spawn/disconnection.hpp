// MPI_Finalize is collective only over connected processes, so the children of one MPI_Comm_spawn
// may end together once they have disconnected from everybody else. They then *depart*: each tells
// its agent, and every process of the job closes its link to it (Engine::on_departure).
//
// What a process sent last may be lost with it. So it departs only after a collective that shows
// that every member needs nothing more, and a member that is still in that collective gives it up.
#pragma once

#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// Collective. `is_busy` says that some operation on `comm` is unfinished here.
void disconnect(Communicator& comm, bool is_busy);

// For MPI_Finalize. Collective if `world` was spawned, and false for any other.
[[nodiscard]] bool agree_to_depart(Communicator& world);

}  // namespace tocsin::messaging
