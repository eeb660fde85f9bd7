#pragma once

#include <functional>
#include <optional>
#include <string>

#include "snapshot/family/identity.hpp"
#include "snapshot/image/clocks.hpp"

namespace tocsin::snapshot::family {

// The ids and the clocks as one process is to see them after a rollback.
struct IdView {
  // The name of an entry of /proc, or of a folder of threads there. Empty if it has none.
  [[nodiscard]] std::optional<std::string> shown_name(std::string_view name) const;

  pid_t process = 0;  // Its real pid.
  image::ClockValues clock_shifts{};
  std::function<pid_t(pid_t)> real_id;
  std::function<pid_t(pid_t)> real_thread_id;
  std::function<pid_t(pid_t)> known_pid;
  std::function<Identity(const Identity&)> known_identity;  // From the kernel's.
  std::function<bool(pid_t)> is_of_job;
  std::function<std::string(pid_t)> old_executable;  // Empty if /proc/PID/exe is right.
  std::function<std::string()> old_host_name;        // Empty if it is to see the kernel's.
};

}  // namespace tocsin::snapshot::family
