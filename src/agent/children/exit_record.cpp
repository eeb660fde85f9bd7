#include "agent/children/exit_record.hpp"

#include <fmt/format.h>

#include <csignal>

#include "base/signal_name.hpp"

namespace tocsin::agent {

int ExitRecord::signal() const {
  if (!status) return 0;
  // A shell reports a child's fatal signal as 128 plus its number.
  const bool passed_on = is_status_a_wrappers() && status->code > 128 && status->code < 128 + NSIG;
  return passed_on ? status->code - 128 : status->signal;
}

ExitRecord::Kind ExitRecord::kind() const {
  if (signal() != 0 || stalled) return Kind::died;
  const int code = status ? status->code : 0;
  if (is_end_unknown && code == 0) return Kind::died;
  if (stage == Stage::finalized) return code == 0 ? Kind::succeeded : Kind::exited_nonzero;
  return stage == Stage::started && code == 0 && !is_restored ? Kind::never_initialized
                                                              : Kind::died;
}

bool ExitRecord::is_own_exit() const {
  // A wrapper's status of 0 may hide a kill.
  return status && signal() == 0 && !stalled && !(is_status_a_wrappers() && status->code == 0);
}

bool ExitRecord::was_killed_from_outside() const {
  return was_killed() && (signal() == SIGKILL || signal() == SIGTERM);
}

std::uint8_t ExitRecord::job_status() const {
  return status && status->as_number() != 0 ? static_cast<std::uint8_t>(status->as_number()) : 1;
}

std::string ExitRecord::cause() const {
  if (stalled) return "stayed stopped for longer than --stall-timeout, and was killed";
  if (outlived_channel) return "closed its connection to mpiexec, as exec does, and was killed";
  if (signal() != 0) return "was killed by " + signal_name(signal());
  if (is_end_unknown && kind() == Kind::died) {
    return "may have been killed behind its wrapper after MPI_Finalize: it did not call exit, and "
           "could not be traced";
  }
  if (!status || (is_status_a_wrappers() && status->code == 0))
    return "ended without calling MPI_Finalize";
  const char* when = stage == Stage::started
                         ? (is_restored ? " while it was being restored" : " before MPI_Init")
                     : stage == Stage::finalized ? ""
                                                 : " without calling MPI_Finalize";
  return fmt::format("exited with status {}{}", status->code, when);
}

}  // namespace tocsin::agent
