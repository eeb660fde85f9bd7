#include "mpi/entry/inexact_results.hpp"

#include <cfenv>

#include "mpi/environment/process.hpp"

namespace tocsin::mpi {

bool InexactResults::mask() {
  static constinit std::atomic<bool> was_ever_set = false;
  if ((::fegetexcept() & FE_INEXACT) == 0) {
    if (!was_ever_set && phase != Phase::before_init) may_trap_ = false;
    return false;
  }
  was_ever_set = true;
  ::fedisableexcept(FE_INEXACT);
  return true;
}

void InexactResults::unmask() {
  std::feclearexcept(FE_INEXACT);  // A flag of the x87 would trap once it is unmasked.
  ::feenableexcept(FE_INEXACT);
}

}  // namespace tocsin::mpi
