#pragma once

#include <string>

#include "cli/report/logs.hpp"

namespace tocsin::cli::report {

// All that the page shows, as JSON. Times are in milliseconds from the first event.
[[nodiscard]] std::string tell_story(Logs logs);

}  // namespace tocsin::cli::report
