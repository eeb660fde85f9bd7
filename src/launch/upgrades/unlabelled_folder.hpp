// Release 0.2.0 neither labelled its checkpoint folders nor kept a copy of its runtime there. This
// is all that a later release knows of them: enough to find that release and hand over to it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launch/flags.hpp"

namespace tocsin::launch {

// Where Tocsin was installed when the folder's images were saved. Empty if it has none.
[[nodiscard]] std::filesystem::path installation_named_by_images(
    const std::filesystem::path& folder);

// Whether that release is what is installed there now.
[[nodiscard]] bool writes_unlabelled_folders(const std::filesystem::path& installation);

// Leaves out of mpiexec's command line the flags that say which run is meant, since that release
// lacks them, and has its own rule. The last `program_size` words are the program's.
[[nodiscard]] std::vector<std::string> without_newer_flags(Words words, std::size_t program_size);

}  // namespace tocsin::launch
