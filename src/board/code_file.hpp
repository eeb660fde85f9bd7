#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace tocsin::board {

// A file whose code a process runs.
struct CodeFile {
  enum class Kind : std::uint8_t {
    executable,
    dynamic_linker,
    library,    // Loaded at the time of MPI_Init.
    plugin,     // Opened later by dlopen, or closed earlier.
    generated,  // A plugin that was written as the process ran, as by a just-in-time compiler.
    script,
  };

  Kind kind = Kind::library;
  std::string path;      // Absolute. Symbolic links are left as the process found them.
  std::string build_id;  // See base/build_id.hpp.
  static auto fields(auto& self) { return std::tie(self.kind, self.path, self.build_id); }
  auto operator<=>(const CodeFile&) const = default;

  // Files with one name could stand in for each other, through a search path or a link. The name
  // has neither the folder nor a version: it is "libz" for /lib/libz.so.1.2 and for ./libz-1.3.so.
  // All executables have the empty name.
  [[nodiscard]] std::string name() const;
};

// What this process has loaded now, its executable first. Paths are as the dynamic linker has them,
// every library is of Kind::library, and a build ID is empty unless the object has a GNU note.
[[nodiscard]] std::vector<CodeFile> list_loaded_objects();

}  // namespace tocsin::board
