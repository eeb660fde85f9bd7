#include "board/other_launchers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/error.hpp"

namespace tocsin::board {
namespace {

// How the environment shows that a launcher has started several processes.
struct Evidence {
  const char* marker;  // Set only in a process that this launcher has started.
  const char* number;  // Holds the size of the job, or the rank if no variable gives the size.
  long value_if_alone;
};

constexpr std::array evidence{
    Evidence{"PMI_FD", "PMI_SIZE", 1},  // MPICH, Intel MPI, srun --mpi=pmi2
    Evidence{"PMI_PORT", "MPI_LOCALNRANKS", 1},
    Evidence{"PMI_PORT", "PMI_ID", 0},
    Evidence{"PMIX_RANK", "OMPI_COMM_WORLD_SIZE", 1},
    Evidence{"SLURM_STEP_NUM_TASKS", "SLURM_STEP_NUM_TASKS", 1},  // srun, with any --mpi
    Evidence{"FLUX_TASK_RANK", "FLUX_JOB_SIZE", 1},
    Evidence{"JSM_NAMESPACE_SIZE", "JSM_NAMESPACE_SIZE", 1},    // jsrun
    Evidence{"MV2_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE", 1},  // MVAPICH
    Evidence{"PALS_RANKID", "PMI_SIZE", 1},                     // Cray's mpiexec
    Evidence{"PALS_RANKID", "PALS_LOCAL_SIZE", 1},
    Evidence{"PALS_RANKID", "PALS_RANKID", 0},
    Evidence{"ALPS_APP_PE", "ALPS_APP_PE", 0},  // aprun
    Evidence{"PMIX_RANK", "PMIX_RANK", 0}};

bool is_present(const Evidence& each) {
  const char* const number = std::getenv(each.number);
  return std::getenv(each.marker) != nullptr && number != nullptr &&
         std::strtol(number, nullptr, 10) > each.value_if_alone;
}

}  // namespace

void refuse_ranks_of_other_launchers() {
  // A command that one of our own ranks runs inherits such variables, and is meant to be alone.
  if (std::getenv("TOCSIN_SIZE") != nullptr) return;
  const auto* const found = std::ranges::find_if(evidence, is_present);
  if (found == evidence.end()) return;
  throw Error(fmt::format(
      "srun or another launcher has started several copies of this program ({}={}), and each would "
      "be a job of one rank. Start it with Tocsin's mpiexec. If the copies are meant to be "
      "separate jobs, put `env -u {}` before the program",
      found->number, std::getenv(found->number), found->marker));
}

}  // namespace tocsin::board
