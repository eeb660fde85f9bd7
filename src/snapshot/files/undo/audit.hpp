#pragma once

#include "snapshot/files/undo/authorship.hpp"

namespace tocsin::snapshot::files {

struct ForeignChange {
  std::string path;
  std::string_view sign;  // A sentence that says how we know.
};

// A file that undoing `history` would touch, and that somebody outside the job has certainly
// changed since the job did. The job then ends, so that the change stays in place. `stamps` gets
// those of the files that it has looked at. Throws Error.
//
//   Each name   has to lead to what the job left there: of that type, owner and inode.
//   Each size   has to be one that the job can have caused.
//   Each byte   that the undo would destroy must not be somebody else's (authorship.hpp).
//
// What this cannot decide is left to the undo, which keeps it (rescue.hpp).
[[nodiscard]] std::optional<ForeignChange> find_foreign_change(const Journal& journal,
                                                               const History& history,
                                                               const Lineage& lineage,
                                                               const Authorship& authorship,
                                                               std::map<FileId, Stamp>& stamps);

// Whether the job has changed whatever is at `path`.
[[nodiscard]] bool is_changed_by_job(const History& history, const std::string& path);

}  // namespace tocsin::snapshot::files
