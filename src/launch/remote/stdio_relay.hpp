#pragma once

#include <functional>
#include <string>

#include "launch/remote/boot.hpp"
#include "launch/remote/control_channel.hpp"
#include "launch/run.hpp"

namespace tocsin::launch {

struct RelaySettings {
  std::string host_name;
  const Boot* boot = nullptr;  // Set if the launcher is to learn of a notice.
  // How long output that has not arrived waits, at the end, for a launcher that is silent.
  Duration output_patience{};
  bool has_lost_output = false;  // In an earlier job of this launcher's.
  // May be unset. It is called before a flush is answered, if that answer differs from the last.
  std::function<void(bool is_unsent)> on_unsent_output;
  // May be unset. It is called if the launcher has not acknowledged the end, and returns whether it
  // has done so since.
  std::function<bool(const agent::NodeExit&)> on_unheard_end;
};

using RelayedBody = std::function<agent::NodeExit(RelayEnds)>;

// Runs `body`, this host's part of the job, in a child process, and relays its standard streams to
// and from the launcher. That isolates agents and ranks from failures of the launcher or its
// connection. `after_fork` is called in the parent. Once the child and all its descendants have
// exited, it reports that to the launcher, and returns the child's status.
[[nodiscard]] int relay_stdio(EventLoop& loop, ControlChannel& control,
                              const RelaySettings& settings, const RelayedBody& body,
                              const std::function<void()>& after_fork);

}  // namespace tocsin::launch
