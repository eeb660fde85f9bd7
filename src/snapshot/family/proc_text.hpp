// The files of a process in /proc from which ps, pgrep and pstree learn who descends from whom.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "snapshot/family/id_view.hpp"

namespace tocsin::snapshot::family {

[[nodiscard]] inline bool shows_pids(std::string_view name) {
  return name == "stat" || name == "status" || name == "children";
}

// The fields of /proc/PID/stat.
class ProcessStatus {
 public:
  // Numbered as in proc(5).
  enum Field : std::uint8_t {
    pid = 1,
    parent = 4,
    group,
    session,
    own_time = 14,
    children_time = 16,
    start_time = 22,
    exit_code = 52
  };

  explicit ProcessStatus(const std::string& text);
  // All fields are zero if the process is gone.
  [[nodiscard]] static ProcessStatus of(pid_t process);

  [[nodiscard]] int operator[](Field field) const { return static_cast<int>(number(field)); }
  [[nodiscard]] Identity identity() const;
  [[nodiscard]] std::string text_as_seen(const IdView& view, bool is_of_thread) const;

 private:
  [[nodiscard]] std::int64_t number(std::size_t field) const;

  std::vector<std::string> fields_;  // The first is unused.
};

// The text of such a file, as `view` has it. Empty if it cannot be read, or nothing changes.
[[nodiscard]] std::string read_with_known_pids(const std::string& path, const IdView& view);

// The same for /proc/uptime.
[[nodiscard]] std::string read_uptime(const IdView& view);

}  // namespace tocsin::snapshot::family
