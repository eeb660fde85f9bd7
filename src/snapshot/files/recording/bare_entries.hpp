// Folders, symbolic links and named pipes hold no data. So if they are all that a job has on a
// host's own disk, they are made again where its ranks go, and those need not stay.
#pragma once

#include <optional>
#include <string>

#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

// Empty if there is no such thing at `path`. The journal and the writer are left empty.
[[nodiscard]] std::optional<BareEntry> bare_entry_at(const std::string& path);
[[nodiscard]] bool is_something_else_at(const BareEntry& entry);
// Returns zero if it is there now, and otherwise an errno.
[[nodiscard]] int make_again(const BareEntry& entry);
// For such an errno. The job may never use the entry, so this throws Error only if the job would
// take something else for it.
[[nodiscard]] std::string warn_or_refuse(const BareEntry& entry, int error);

}  // namespace tocsin::snapshot::files
