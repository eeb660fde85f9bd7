// An NFS server answers ESTALE for a file that has been removed. But it answers the same for every
// file of an export that it does not offer just then, and the client drops the writes that get that
// answer. These tell the two apart. A path may be a descriptor's link in /proc.
#pragma once

#include <string>

namespace tocsin::snapshot::files {

// Whether the server refuses the folders above `path` too. The name of a removed folder gives
// ENOENT.
[[nodiscard]] bool is_export_missing(const std::string& path);

// Waits for as long as it does, as for a full disk (room.hpp). Throws StaleHandle if it gives up.
void await_export(const std::string& path);

// By what the client remembers of a file whose handle is `stale`.
[[nodiscard]] bool may_be_same_file(const std::string& stale, const std::string& name);

// For a `path` that has given ESTALE: whether its export answers, and has no such file by that
// name.
[[nodiscard]] bool is_gone_from_server(const std::string& path);

// Whether a call on `path` has just failed because it has been removed. Keeps errno.
[[nodiscard]] bool has_failed_as_removed(const std::string& path);

}  // namespace tocsin::snapshot::files
