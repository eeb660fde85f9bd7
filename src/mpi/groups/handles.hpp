#pragma once

#include <mpi.h>

#include "messaging/groups/group.hpp"

namespace tocsin::mpi {

[[nodiscard]] const messaging::Group& to_group(MPI_Group handle, const char* argument);
// MPI_GROUP_EMPTY if it has no members.
[[nodiscard]] MPI_Group add_group(messaging::GroupRef group, messaging::SessionId session);

// MPI_IDENT, MPI_SIMILAR or MPI_UNEQUAL.
[[nodiscard]] int compare(const messaging::Group& one, const messaging::Group& other);

}  // namespace tocsin::mpi
