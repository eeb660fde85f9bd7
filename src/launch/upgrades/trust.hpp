// Decides whether an earlier runtime may be run (hand_over.hpp). It is started by its path on every
// host, and finds its libraries by that path for as long as the job runs. So whoever can change one
// of its files, or rename any folder above them, can run code as this user.
//
// That is no loss if they can already do the same to the running mpiexec, as the accounts and
// groups that keep a site's software can. Root and the user are trusted too.
#pragma once

#include <filesystem>
#include <optional>

namespace tocsin::launch {

// Whether all of a checkpoint folder's copy is the user's, and writable by nobody else.
[[nodiscard]] bool is_private_copy(const std::filesystem::path& copy);

// These two return a file or a folder that somebody who is not trusted can change. A copy may also
// lie below the folder of a project, which belongs to one of the user's groups.
[[nodiscard]] std::optional<std::filesystem::path> find_way_into_copy(
    const std::filesystem::path& copy);
[[nodiscard]] std::optional<std::filesystem::path> find_way_into_installation(
    const std::filesystem::path& installation);

}  // namespace tocsin::launch
