#pragma once

#include <unistd.h>

#include <string>
#include <string_view>

namespace tocsin {

// Starts the name of a folder that an undo has set aside
// (snapshot/files/journal/aside_folders.hpp).
inline constexpr std::string_view aside_prefix = ".tocsin-aside-";

// Whoever works in such a folder may be another protected job, whose records and checkpoints then
// have that name in their paths. This gives the path of today, once the folder has its own again.
[[nodiscard]] inline std::string follow_brought_back(std::string path) {
  for (std::size_t at = 0; (at = path.find(aside_prefix, at)) != path.npos;) {
    const std::string aside = path.substr(0, path.find('/', at));
    const std::string own = std::string(aside).erase(at, aside_prefix.size());
    if (at > 0 && path[at - 1] == '/' && ::access(aside.c_str(), F_OK) != 0 &&
        ::access(own.c_str(), F_OK) == 0) {
      path.erase(at, aside_prefix.size());
    } else {
      at += aside_prefix.size();
    }
  }
  return path;
}

}  // namespace tocsin
