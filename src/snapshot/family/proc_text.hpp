// The files of a process in /proc from which ps, pgrep and pstree learn who descends from whom.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <string_view>

namespace tocsin::snapshot::family {

[[nodiscard]] inline bool shows_pids(std::string_view name) {
  return name == "stat" || name == "status" || name == "children";
}

// The text of such a file, with each pid replaced. Empty if it cannot be read, or nothing changes.
[[nodiscard]] std::string read_with_known_pids(const std::string& path,
                                               const std::function<pid_t(pid_t)>& known_pid);

}  // namespace tocsin::snapshot::family
