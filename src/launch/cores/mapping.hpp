// Binds ranks as --map-by and --bind-to do in other launchers: each rank is mapped to cores of its
// own, and then bound to the part of the machine that holds those.
//
// On two sockets of four cores, for four ranks:
//
//   --bind-to core                     0      1      2      3
//   --bind-to core --map-by socket     0      4      1      5
//   --bind-to socket                   0-3    4-7    0-3    4-7
//   --map-by ppr:2:socket:PE=2         0-1    2-3    4-5    6-7
#pragma once

#include <sched.h>

#include <vector>

#include "launch/cores/binding.hpp"
#include "launch/cores/topology.hpp"

namespace tocsin::launch {

// The hardware threads of each rank. Empty if ranks should stay unbound, since several would be
// confined to one core. Throws Error if PE or ppr asks for more than the machine has.
[[nodiscard]] std::vector<cpu_set_t> map_ranks(const Topology& topology, const Binding& binding,
                                               std::size_t rank_count);

}  // namespace tocsin::launch
