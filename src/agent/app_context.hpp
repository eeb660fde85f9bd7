#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <vector>

namespace tocsin::agent {

// One of the programs in `mpiexec -n 2 a : -n 6 b`. Its position among them is its MPI_APPNUM.
struct AppContext {
  std::uint32_t rank_count = 0;  // Its ranks follow those of the program before it.
  std::vector<std::string> command;
  std::vector<std::string> environment;  // NAME=VALUE, on top of the job's.
  std::string folder;                    // To start in. Empty means the job's.

  static auto fields(auto& self) {
    return std::tie(self.rank_count, self.command, self.environment, self.folder);
  }
};

// The position of the program that world rank `rank` runs. 0 if `contexts` is empty.
[[nodiscard]] inline std::uint32_t appnum_of(std::uint32_t rank,
                                             std::span<const AppContext> contexts) {
  std::uint32_t appnum = 0;
  for (; appnum + 1 < contexts.size() && rank >= contexts[appnum].rank_count; ++appnum)
    rank -= contexts[appnum].rank_count;
  return appnum;
}

}  // namespace tocsin::agent
