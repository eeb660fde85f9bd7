// A FUSE server may know an open file only by the name that it was opened by, except when it is
// read or written. Once another host has renamed the file, all else reaches whatever has that name.
#pragma once

#include "snapshot/files/recording/target.hpp"

namespace tocsin::snapshot::files {

[[nodiscard]] bool is_on_fuse(const std::string& file);
// For a `descriptor` on FUSE, as /proc/THREAD/fd/NUMBER. A look-up of its name can spoil the
// result.
[[nodiscard]] std::optional<Status> status_of_open_file(const std::string& descriptor);

// Whether a write to `file` may reach another file than the one that its status is of.
[[nodiscard]] bool may_reach_another(const std::string& file);

// As `find_target`, for the file that a write to `file` reaches.
[[nodiscard]] std::optional<Target> find_written(const std::string& file, Journals& journals);

// For a `handle` that has led to the file `id`. The result has one that still does. Throws Error.
[[nodiscard]] std::optional<Target> find_again(int handle, FileId id, Journal& journal,
                                               Journals& journals);

// A descriptor through which a file on a server can be synced, whatever name it has by then. The
// kernel reports a failed write-back to every descriptor that was open at the time, so that sync
// also fails if the program has seen the error at `close` and ignored it. The result is closed for
// a local file and for one that has been removed, and empty if the name has failed.
[[nodiscard]] std::optional<Descriptor> open_to_sync(const Target& target);

// Such a descriptor makes the server hide a file that another node on this mount removes. Whether
// `path` is a folder that holds nothing but files that are hidden so.
[[nodiscard]] bool holds_only_hidden_files(const std::string& path);

}  // namespace tocsin::snapshot::files
