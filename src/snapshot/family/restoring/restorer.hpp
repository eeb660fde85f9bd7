#pragma once

namespace tocsin::snapshot::family {

// To restore a rank, an agent runs its own executable with this one argument, in place of the job's
// command. That process touches none of the job's files until it is sent the rank's shard.
inline constexpr const char* restorer_command = "restore-rank";

// Becomes the first process of the saved family, and starts the others. Returns an exit status only
// if the agent has gone.
[[nodiscard]] int run_restorer();

}  // namespace tocsin::snapshot::family
