#pragma once

#include <mpi.h>

#include "messaging/datatypes/reduction.hpp"

namespace tocsin::mpi {

// The result needs neither handle, so the program may free them while a collective is under way.
[[nodiscard]] messaging::Reduction to_reduction(MPI_Op op, MPI_Datatype datatype);

}  // namespace tocsin::mpi
