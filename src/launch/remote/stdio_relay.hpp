#pragma once

#include <functional>
#include <string>

#include "launch/remote/control_channel.hpp"

namespace tocsin::launch {

// Runs `body`, this host's part of the job, in a child process, and relays its standard streams to
// and from the launcher. That isolates agents and ranks from failures of the launcher or its
// connection. `after_fork` is called in the parent. Returns when the child and all its descendants
// have exited.
[[nodiscard]] agent::NodeExit relay_stdio(EventLoop& loop, ControlChannel& control,
                                          const std::string& host_name, bool takes_input,
                                          const std::function<agent::NodeExit()>& body,
                                          const std::function<void()>& after_fork);

}  // namespace tocsin::launch
