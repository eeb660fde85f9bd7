#pragma once

#include <functional>
#include <string>

#include "cli/remote/uplink.hpp"

namespace tocsin::cli {

// Runs `body`, this host's part of the job, in a child process, and stands between it and the
// launcher: so nothing that befalls the launcher or its connection can reach an agent or a rank.
// `after_fork` is called in this process. Returns when the child and all its descendants are gone.
[[nodiscard]] agent::Outcome relay(EventLoop& loop, Uplink& uplink, const std::string& host_name,
                                   const std::function<agent::Outcome()>& body,
                                   const std::function<void()>& after_fork);

}  // namespace tocsin::cli
