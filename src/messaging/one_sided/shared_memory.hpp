#pragma once

#include <cstddef>
#include <memory>

#include "messaging/groups/communicator.hpp"
#include "transport/shared_memory/shared_segment.hpp"

namespace tocsin::messaging::one_sided {

// Collective, within one node, and once for a communicator. Leaves `segment` null, at every member,
// if any could not map it.
//
// The memory's descriptor goes through the agent. A process may be unable to open another's through
// /proc: in another user or pid namespace, for instance.
[[nodiscard]] Status share_memory(Communicator& comm, std::size_t size,
                                  std::unique_ptr<transport::SharedSegment>& segment);

}  // namespace tocsin::messaging::one_sided
