#pragma once

#include <vector>

#include "launch/checks/check_result.hpp"

namespace tocsin::launch {

// Tries each feature that the runtime uses and Linux 4.18 or glibc 2.28 lacks, and says what its
// absence costs. The version number cannot tell, because vendors backport features and containers
// forbid them.
[[nodiscard]] std::vector<CheckResult> check_kernel_features();

}  // namespace tocsin::launch
