// What src/preload tells the agent of the scripts that a process opens. Each report is one datagram
// to an abstract Unix socket: a ScriptReport, and then the absolute path with no null byte.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace tocsin {

// Holds the socket's name. It is empty under --protect, whose tracer sees all inputs.
inline constexpr const char* script_socket_variable = "TOCSIN_SCRIPTS";

struct ScriptReport {
  // Any edit changes one of these, or else the file is no longer the one at its path.
  struct Edition {
    std::uint64_t inode = 0;
    std::int64_t size = 0;
    std::int64_t modified_ns = 0;

    [[nodiscard]] static Edition of(const struct stat& status) {
      return {status.st_ino, status.st_size,
              status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
    }
    bool operator==(const Edition&) const = default;
  };
  // `placed` is a rename to a name without a script's ending. `linked` is the same for a symbolic
  // link or a file that has other names, and the making of either.
  enum class Use : std::uint64_t { read, written, placed, linked };

  Use use = Use::read;
  std::uint64_t device = 0;
  Edition edition;
  // Zero unless a search by name may have led to the file. Then it identifies the main script of
  // the process that searched, since a/run.py and b/run.py may each well have a util.py of its own.
  std::uint64_t searcher = 0;
};

[[nodiscard]] inline bool has_script_ending(std::string_view path) {
  constexpr auto endings = std::to_array<std::string_view>(
      {".sh", ".bash", ".py", ".pl", ".pm", ".rb", ".jl", ".R", ".lua", ".tcl", ".js"});
  return std::ranges::any_of(endings, [&](auto ending) { return path.ends_with(ending); });
}

}  // namespace tocsin
