// A process that does not load src/preload, as after a setuid wrapper or in a container, may run on
// another MPI, and would be a job of one without a word. These variables make that MPI fail in
// MPI_Init instead.
#pragma once

#include <array>
#include <string_view>

namespace tocsin {

struct MpiBlocker {
  const char* entry;
  const char* hidden_entry;  // Stands in its place in a process that has loaded src/preload.
  const char* telltale;      // Text that only the code of that MPI holds.

  [[nodiscard]] constexpr std::string_view prefix() const {
    return {entry, std::string_view(entry).find('=') + 1};
  }
  [[nodiscard]] constexpr std::string_view name() const { return {entry, prefix().size() - 1}; }
};

inline constexpr std::array mpi_blockers{
    // No launcher can be reached there.
    MpiBlocker{"PMI_FD=2147483647", "TOCSIN_BLOCKS_MPICH=1", "MPIR_PARAM_ERROR_CHECKING"},
    MpiBlocker{"OMPI_MCA_op=blocked_by_tocsin", "TOCSIN_BLOCKS_OPEN_MPI=1", "ompi_mpi_init"}};

}  // namespace tocsin
