// The hosts that a batch scheduler has given to the script that runs mpiexec.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tocsin::launch {

struct Allocation {
  std::vector<std::string> hosts;
  std::vector<std::uint32_t> tasks;  // On each host.
  bool is_slurm = true;              // If not, the hosts are reached by ssh.

  // Empty unless this is a heterogeneous job of Slurm's, as in `salloc -n 2 : -n 6`.
  std::vector<std::uint32_t> het_group_of_host;
  // The tasks that each host has room for, which is more than `tasks` if the last is not full, as
  // with `sbatch -n 10 --ntasks-per-node=4`. May be empty if it is the same.
  std::vector<std::uint32_t> capacity;
  bool has_other_launchers = false;  // srun has started this command several times.
  std::string batch_host;            // Empty unless this command is in Slurm's batch script.

  // The position in `hosts` of each of `names` that is there. Lists also name a host with its
  // domain, by what Slurm has as its NodeHostname or NodeAddr, by address, or as localhost.
  [[nodiscard]] std::map<std::string, std::size_t> find_hosts(
      const std::vector<std::string>& names) const;

  [[nodiscard]] std::size_t het_group_count() const {
    return het_group_of_host.empty() ? 0 : het_group_of_host.back() + std::size_t{1};
  }
};

// That of Slurm, PBS, Torque, LSF or Grid Engine. Empty outside a batch job. Throws Error.
[[nodiscard]] std::optional<Allocation> find_allocation();

}  // namespace tocsin::launch
