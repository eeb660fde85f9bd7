#include "launch/allocation.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "base/error.hpp"
#include "launch/files.hpp"
#include "launch/hosts.hpp"
#include "launch/slurm.hpp"

namespace tocsin::launch {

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
