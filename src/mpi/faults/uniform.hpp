// The info key mpi_error_uniform.
#pragma once

#include <utility>

#include "messaging/groups/communicator.hpp"
#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

// Turns what a collective call came to here into what it came to everywhere.
Result make_uniform(messaging::Communicator& comm, Result local);

inline Result conclude_collective(messaging::Communicator& comm, Result local) {
  if (comm.policy().uniform != messaging::FaultPolicy::Uniform::collectives) [[likely]] {
    return local;
  }
  return make_uniform(comm, std::move(local));
}

}  // namespace tocsin::mpi
