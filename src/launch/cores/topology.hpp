#pragma once

#include <sched.h>

#include <map>
#include <vector>

#include "launch/cores/binding.hpp"

namespace tocsin::launch {

using Core = std::vector<unsigned>;  // Its hardware threads, by the kernel's numbers.

// For each level from `hwthread` up, its parts, each as a list of hardware threads. Parts that
// share a cache or a socket are adjacent. A level that the machine lacks has one part.
using Topology = std::map<Level, std::vector<Core>>;

// Holds only the allowed threads. Every level is empty if hwloc is missing: it is loaded with
// dlopen, so that it stays optional. Call this while the process has one thread.
[[nodiscard]] Topology find_topology(const cpu_set_t& allowed);

}  // namespace tocsin::launch
