// Takes a family from its one restorer to a process for each member.
//
// Most members are forked first, and then execute their programs. But the workers of a pool must
// inherit their parent's memory (image/pool_memory.hpp). So their parent executes its program
// first, loads that memory, and forks them afterwards.
#pragma once

#include "snapshot/family/restoring/assignment.hpp"

namespace tocsin::snapshot::family {

// For Estate::workers. `images` has one for each member.
[[nodiscard]] std::vector<std::uint32_t> find_workers(
    const std::vector<Member>& members, const std::vector<image::Description>& images);

// Makes the descendants of the assignment's member, and has each of them become its image. The
// second is for a member that has come from `execute` with its estate. The first throws Error.
[[noreturn]] void grow_family(Assignment assignment, const image::LoadedRegions* staged);
[[noreturn]] void grow_pool(Assignment assignment);

}  // namespace tocsin::snapshot::family
