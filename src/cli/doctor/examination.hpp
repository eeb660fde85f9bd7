#pragma once

#include <functional>
#include <vector>

#include "cli/doctor/finding.hpp"
#include "cli/options.hpp"

namespace tocsin::cli {

// Whether this machine, as it is set up for this process, suits its part of the job. It changes
// nothing but the working folder.
[[nodiscard]] std::vector<Finding> examine_machine(const RunOptions& options);

// Fine, with the text that `check` returns; or fatal, with the text that it throws.
[[nodiscard]] Finding attempt(const std::function<std::string()>& check);

}  // namespace tocsin::cli
