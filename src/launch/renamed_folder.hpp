// Looks for a folder that is no longer at its path. No file system tells where one has gone.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

namespace tocsin::launch {

// Tries the places to which one `mv` within a folder could have taken `path`, which is absolute.
// For /scratch/me/saved, those are /scratch/me/*, /scratch/me/*/saved, /scratch/*/saved and
// /scratch/*/me/saved. It enters only this user's folders. `is_it` may throw Error for "no".
[[nodiscard]] std::optional<std::filesystem::path> find_renamed_folder(
    const std::filesystem::path& path,
    const std::function<bool(const std::filesystem::path&)>& is_it);

// Walks the folders on that file system that are this user's or shared, the nearest first, so it
// also finds /scratch/me/archive/may/saved, and /scratch/me/saved/old. It gives up after 5,000
// folders or 100,000 names.
[[nodiscard]] std::optional<std::filesystem::path> find_folder_further_away(
    const std::filesystem::path& path,
    const std::function<bool(const std::filesystem::path&)>& is_it);

}  // namespace tocsin::launch
