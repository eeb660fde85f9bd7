// Works out a derived datatype's layout from its constructor's arguments.
#pragma once

#include <span>

#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {

// `items` are the layouts of the type's components: their own, or those that they have in a file.
// Displacements that count items follow them, and those that count bytes stand as they were given.
[[nodiscard]] messaging::DatatypeRef lay_out(const TypeContents& type,
                                             std::span<const messaging::DatatypeRef> items);

}  // namespace tocsin::mpi
