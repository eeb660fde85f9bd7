#include "launch/host_sites.hpp"

#include <algorithm>

#include "launch/addresses.hpp"
#include "launch/slurm.hpp"

namespace tocsin::launch {

void locate_in_site(const RunOptions& options, std::size_t index, agent::AgentSettings& settings) {
  const std::vector<ListedHost>& listed = options.listed_hosts;
  std::size_t host = index / options.local_nodes;
  // A launcher may have put a spare where the list has a host that did not start.
  if (options.is_launched) {
    const std::string name = host_of_node(options.job.nodes[index].name, options.local_nodes);
    host = std::ranges::find(listed, name, &ListedHost::name) - listed.begin();
  }
  settings.checkpoint_room.location.place =
      static_cast<std::uint32_t>(host * options.local_nodes + index % options.local_nodes);

  settings.rack = options.rack;
  if (settings.rack.empty() && host < listed.size()) settings.rack = listed[host].rack;
  // In other jobs, Slurm's variables are copies of those on the launcher's host.
  if (settings.rack.empty() &&
      (options.is_launched ? options.through_slurm : options.is_started_alone()))
    settings.rack = rack_in_slurm_topology();
}

}  // namespace tocsin::launch
