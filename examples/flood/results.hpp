#pragma once

#include <mpi.h>

#include <cstdint>

#include "files/flood_map.hpp"
#include "share.hpp"

namespace flood {

// Both are collective, and return an MPI error code.

// A sum over the cells of a hash of each one's place and bits, so the order does not matter.
[[nodiscard]] int compute_checksum(MPI_Comm comm, Share& share, std::uint64_t& checksum);

// Fills `map.points` at rank 0.
[[nodiscard]] int gather_map(MPI_Comm comm, const Tiling& tiling, Share& share, FloodMap& map);

}  // namespace flood
