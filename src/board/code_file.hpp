#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

namespace tocsin::board {

// A file whose code a process runs.
struct CodeFile {
  enum class Kind : std::uint8_t {
    executable,
    dynamic_linker,
    library,    // Loaded at the time of MPI_Init.
    plugin,     // Opened later by dlopen, or closed earlier.
    generated,  // Written as the process ran, as by a just-in-time compiler.
    script,
  };

  Kind kind = Kind::library;
  std::string path;  // Absolute. Symbolic links are left as the process found them.
  // See base/build_id.hpp. Zero if the file was gone, or could not be read.
  std::uint64_t checksum = 0;
  // Stands in for a missing checksum. It is taken from memory: the GNU build ID, or else a hash.
  // A script has its ScriptReport::searcher here.
  std::string build_id;
  bool is_linked = false;  // It is the executable, or that needs it, directly or not.
  // It, or a link that leads to it, is newer than the job. Only later processes find that out.
  bool is_recent = false;
  bool has_new_link = false;  // It is so by a link.
  // Likewise, the length of `path` up to its last part whose ctime is later than the job's start,
  // as after a rename. It is 4 for /a/b/c.so if only /a and /a/b have changed. The path is taken in
  // its normal form.
  std::uint32_t changed_length = 0;

  static auto fields(auto& self) {
    return std::tie(self.kind, self.path, self.checksum, self.build_id, self.is_linked,
                    self.is_recent, self.has_new_link, self.changed_length);
  }
  auto operator<=>(const CodeFile&) const = default;
};

}  // namespace tocsin::board
