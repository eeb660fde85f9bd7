// What /proc tells of a family.
#pragma once

#include <string>
#include <vector>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/holdings.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/image/socket_pairs.hpp"

namespace tocsin::snapshot::family {

// Call it when the agent's child has executed the job's command.
[[nodiscard]] Endowment survey_endowment(pid_t first);

[[nodiscard]] std::string name_of(pid_t process);
[[nodiscard]] std::string executable_of(pid_t process);
// Zero if it is gone.
[[nodiscard]] pid_t parent_of(pid_t process);
// The status flags of one of its descriptors.
[[nodiscard]] int flags_of(pid_t process, int number);
// Whether it has other mounts, another root, another network or other pids than this process.
[[nodiscard]] bool is_in_container(pid_t process);
// Or its group, or its user namespace. A restore would give it those of mpiexec.
[[nodiscard]] bool has_changed_user(pid_t process);

// The rest are for a family that is parked, and throw Error with words that follow "rank N ".

// Lists `processes`, and their children that have ended. `first` is the agent's child.
[[nodiscard]] Manifest survey_members(std::vector<pid_t> processes, pid_t first, pid_t rank);
// Finds the descriptors of files that several members have open. Those of pipes and sockets go into
// the manifest at once. Of the others, the relatives have to find which share a description.
[[nodiscard]] std::vector<Holding> survey_holdings(Manifest& manifest, const Endowment& endowment,
                                                   image::SocketPairs& socket_pairs);
// Adds those to the manifest, once the relatives have done so.
void add_holdings(Manifest& manifest, std::span<const Holding> holdings);

}  // namespace tocsin::snapshot::family
