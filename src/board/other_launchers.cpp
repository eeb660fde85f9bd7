#include "board/other_launchers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>

#include "base/error.hpp"

namespace tocsin::board {
namespace {

// A launcher sets `marker` only in the processes that it has started, and may give their number.
struct Launcher {
  const char* marker;
  const char* size;
  bool may_omit_size = false;
};

constexpr std::array launchers{
    Launcher{"PMI_FD", "PMI_SIZE"},  // MPICH, Intel MPI, srun --mpi=pmi2
    Launcher{"PMI_PORT", "PMI_SIZE", true},
    Launcher{"PMIX_RANK", "OMPI_COMM_WORLD_SIZE", true},
    Launcher{"SLURM_STEP_NUM_TASKS", "SLURM_STEP_NUM_TASKS"},  // srun, with any --mpi
    Launcher{"FLUX_TASK_RANK", "FLUX_JOB_SIZE"},
    Launcher{"JSM_NAMESPACE_SIZE", "JSM_NAMESPACE_SIZE"},    // jsrun
    Launcher{"MV2_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE"},  // MVAPICH
    Launcher{"PALS_RANKID", "PMI_SIZE", true},               // Cray's mpiexec
    Launcher{"ALPS_APP_PE", "PMI_SIZE", true}};              // aprun

// These markers hold the process's rank.
constexpr std::array ranks{"PMIX_RANK", "PALS_RANKID", "ALPS_APP_PE"};

// Zero if it is not set.
long number_in(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? std::strtol(value, nullptr, 10) : 0;
}

}  // namespace

void refuse_ranks_of_other_launchers() {
  // A command that one of our own ranks runs inherits such variables, and is meant to be alone.
  if (std::getenv("TOCSIN_SIZE") != nullptr) return;
  std::string unsetting;
  long size = 0;
  for (const Launcher& launcher : launchers) {
    if (std::getenv(launcher.marker) == nullptr ||
        (!launcher.may_omit_size && number_in(launcher.size) == 0))
      continue;
    unsetting += fmt::format(" -u {}", launcher.marker);
    size = std::max(size, number_in(launcher.size));
  }
  const bool has_others =
      size > 1 || std::ranges::any_of(ranks, [](const char* rank) { return number_in(rank) > 0; });
  if (unsetting.empty() || (size == 1 && !has_others)) return;
  throw Error(fmt::format(
      "srun or another launcher {} started several copies of this program, and each would be a "
      "job of one rank. Start it with Tocsin's mpiexec. If it is meant to run alone, put `env{}` "
      "before the program",
      has_others ? "has" : "may have", unsetting));
}

}  // namespace tocsin::board
