#pragma once

#include <filesystem>
#include <string>

namespace tocsin::snapshot::family {

// Of library/, for a process that runs the `tocsin` executable.
[[nodiscard]] inline std::string library_path() {
  std::error_code ignored;
  const std::filesystem::path own = std::filesystem::read_symlink("/proc/self/exe", ignored);
  return own.parent_path().parent_path() / "lib" / "libtocsin-family.so";
}

}  // namespace tocsin::snapshot::family
