#pragma once

#include <mpi.h>

#include <optional>

#include "messaging/datatypes/reduction.hpp"

namespace tocsin::mpi {

// The result does not depend on either handle, so both may be freed during a collective.
[[nodiscard]] messaging::Reduction to_reduction(MPI_Op op, MPI_Datatype datatype);
// Empty unless `op` is a predefined reduction.
[[nodiscard]] std::optional<messaging::Operator> find_operator(MPI_Op op);

}  // namespace tocsin::mpi
