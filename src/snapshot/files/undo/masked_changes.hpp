// An input with no checksum is known by its ctime alone. The job moves that when it writes the
// file, renames it, links it or gives it attributes, which would mask somebody else's edit that has
// kept the size and the time. But each such call, and each burst of writes, has a record of the
// ctime that it found, and of the one that it left. These look for a ctime that none accounts for.
// They give false when in doubt.
#pragma once

#include <functional>
#include <span>

#include "snapshot/files/undo/history.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::snapshot::files {

// Whether the job has renamed, linked or removed the file, or given it attributes.
[[nodiscard]] bool has_call_on(const History& history, std::uint64_t inode);
// `noted` is the file at the checkpoint. `may_be_of_undo` tells whether an earlier undo may have
// left it with some ctime.
[[nodiscard]] bool has_change_before_call(const History& history, const image::FileEdition& noted,
                                          const std::function<bool(std::int64_t)>& may_be_of_undo);
// For the file that was at `path` at the checkpoint. Throws Error.
[[nodiscard]] bool has_change_after_calls(std::span<const History> histories, std::string path,
                                          std::uint64_t inode);

}  // namespace tocsin::snapshot::files
