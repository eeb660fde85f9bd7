#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tocsin::mpi {

// This process's name in messages, such as "rank 12".
[[nodiscard]] std::string own_name();

// Ends every process of the job. `reason` completes "The job stopped because".
[[noreturn]] void abort_job(int code, const std::string& reason,
                            std::optional<ProcessId> victim = std::nullopt);

// Ends this process alone, for an error that is its own, so that the others can recover.
[[noreturn]] void exit_for_recovery(const std::string& error);

}  // namespace tocsin::mpi
