#pragma once

#include <string>
#include <vector>

namespace tocsin::snapshot::files {

// The entries that a look-up of an absolute path passes now, each by its real path. The last is
// where it leads. If /run/in is a link to data/2001, /run/in/mesh gives /run, /run/in, /run/data,
// /run/data/2001 and /run/data/2001/mesh.
[[nodiscard]] std::vector<std::string> walk_path(const std::string& path);
// What is left of the path at each symbolic link on its way, from that link's real path on.
[[nodiscard]] std::vector<std::string> paths_from_each_link(const std::string& path);

}  // namespace tocsin::snapshot::files
