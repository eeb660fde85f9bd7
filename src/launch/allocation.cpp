#include "launch/allocation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.hpp"
#include "launch/addresses.hpp"
#include "launch/files.hpp"
#include "launch/hosts.hpp"
#include "launch/slurm.hpp"

namespace tocsin::launch {

std::map<std::string, std::size_t> Allocation::find_hosts(
    const std::vector<std::string>& names) const {
  std::map<std::string, std::size_t> found;
  // Each host has several `aliases`. They count only for the names that are still missing.
  const auto match = [&](const std::multimap<std::string, std::string>& aliases,
                         const auto& key_of) {
    if (found.size() == names.size()) return;
    std::map<std::string, std::size_t> positions;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      positions.try_emplace(key_of(hosts[index]), index);
      for (auto [alias, end] = aliases.equal_range(hosts[index]); alias != end; ++alias)
        positions.try_emplace(key_of(alias->second), index);
    }
    positions.erase("");
    for (const std::string& name : names) {
      if (const auto position = positions.find(key_of(name)); position != positions.end())
        found.try_emplace(name, position->second);
    }
  };
  match({}, in_lower_case);
  // A job that is on localhost alone needs no scheduler.
  if (found.size() == names.size() || std::ranges::all_of(names, is_name_of_loopback)) return found;
  std::multimap<std::string, std::string> aliases;
  if (is_slurm) aliases = other_names_of_nodes();
  match(aliases, in_lower_case);
  match(aliases, short_name);
  match(aliases, address_in_numbers);
  return found;
}

std::optional<Allocation> find_allocation() {
  if (std::optional<Allocation> slurm = slurm_allocation()) return slurm;
  for (const char* variable : {"PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "PE_HOSTFILE"}) {
    const char* path = std::getenv(variable);
    // Only the job's first host has the file. The others inherit the variable.
    if (path == nullptr || !std::filesystem::exists(path)) continue;
    Allocation allocation{.is_slurm = false};
    try {
      for (const HostSlots& host : parse_host_slots(read_file(path), Repeats::are_slots)) {
        allocation.hosts.push_back(host.name);
        allocation.tasks.push_back(host.slots.value_or(1));
      }
    } catch (const Error& error) {
      throw Error(fmt::format("${}: {}", variable, error.what()));
    }
    return allocation;
  }
  return std::nullopt;
}

}  // namespace tocsin::launch
