#pragma once

#include <cstddef>
#include <memory>

#include "protocol/checkpoints/disk_timeouts.hpp"
#include "store/interfaces.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// Starts one node's checkpoint server, which outlives the ranks and the job's restarts. Destroying
// it ends its threads, except one that is stuck on the disk, and `agent` is not called afterwards.
[[nodiscard]] std::unique_ptr<ServerInterface> start_server(AgentInterface& agent, NodeId self,
                                                            std::size_t node_count,
                                                            const DiskTimeouts& timeouts = {},
                                                            const RoomSettings& room = {},
                                                            const FolderUser& user = {});

}  // namespace tocsin::store
