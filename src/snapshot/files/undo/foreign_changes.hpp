#pragma once

#include "snapshot/files/undo/lineage.hpp"

namespace tocsin::snapshot::files {

// A file that undoing `history` would touch, and that somebody outside the job has changed since
// the job did. `stamps` gets those of the files that it has looked at. Throws Error.
//
//   Each name    has to lead to what the job left there: of that type, owner and inode.
//   Each stamp   that a burst found, or that a file has now, has to be one that a burst left, or
//                from a time when another node's burst was under way.
//   Each size    has to be within what all of the file's bursts can have added.
//   Each ctime   has to be one that the job left, unless a new mode, owner or link accounts for it,
//                or a checksum shows that the bytes are the job's.
//   Each write   that a node saw while it had the file mapped has to be another node's.
//
// A burst with no end is known by its mark, and an interrupted undo by its log.
[[nodiscard]] std::optional<std::string> find_foreign_change(const Journal& journal,
                                                             const History& history,
                                                             const Lineage& lineage,
                                                             std::map<FileId, Stamp>& stamps);

// Whether the job has changed whatever is at `path`.
[[nodiscard]] bool is_changed_by_job(const History& history, const std::string& path);

}  // namespace tocsin::snapshot::files
