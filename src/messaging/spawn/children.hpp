// MPI_Comm_spawn: the children get their own MPI_COMM_WORLD, and an intercommunicator to their
// parents. They join only once every parent has that intercommunicator. Otherwise they are told to
// exit, which a parent that has the intercommunicator sees as their death.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "messaging/groups/communicator.hpp"
#include "messaging/spawn/child_launcher.hpp"

namespace tocsin::messaging {

// The script that this process interprets, if every child would be given it too, whatever its
// arguments: the job's command is that script, or a wrapper that names it.
[[nodiscard]] std::optional<std::string> inescapable_script(Engine& engine);

// Collective over the parents. `commands` matter only at the root, which passes none to
// refuse the spawn. If not all children could be started, the status is ok but `result` is null, at
// every parent alike.
[[nodiscard]] Status spawn_children(Communicator& parents, int root,
                                    const std::vector<SpawnCommand>& commands,
                                    CommunicatorRef& result);

}  // namespace tocsin::messaging
