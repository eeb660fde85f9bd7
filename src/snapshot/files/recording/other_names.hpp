// Finds a name for an open file whose own no longer leads to it. The kernel keeps no way from an
// inode to its names, so the folders around the old name are searched, the nearest first.
#pragma once

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// NFS and FUSE remove a file that is open by giving it such a name, until it is closed.
[[nodiscard]] bool is_hidden_until_closed(const std::string& path);
// The same by the name alone, for FUSE.
[[nodiscard]] bool is_hidden_by_fuse(std::string_view name);

// The file's links in the journals that this node has open, and in versions that are being removed.
// Throws Error.
[[nodiscard]] std::uint64_t count_kept(FileId id, Journals& journals);

// Whether any of the file's `links` is the program's: not in a journal, and not a hidden
// `old_path`. Throws Error.
[[nodiscard]] bool has_own_name(FileId id, std::uint64_t links, const std::string& old_path,
                                Journals& journals);

enum class Search { unless_tried, again };
[[nodiscard]] std::optional<std::string> find_other_name(FileId id, const std::string& old_path,
                                                         Search search);
// The same for many files on one device, in one search. Returns those that it has found, by inode.
[[nodiscard]] std::map<std::uint64_t, std::string> find_other_names(FileId first,
                                                                    std::set<std::uint64_t> inodes,
                                                                    const std::string& old_path);
// Another name of the file at `path`: one that this node has linked, or one nearby: in the same
// folder, or elsewhere in the working folder. Any other may be somebody's backup.
[[nodiscard]] std::optional<std::string> find_twin(FileId id, const std::string& path);
// All other names of the file with that `status` at `path`, as far as a search can find them.
[[nodiscard]] std::set<std::string> find_all_twins(const Status& status, const std::string& path);
// As `find_twin`, for an ignored `path`: a name that is not ignored.
[[nodiscard]] std::optional<std::string> find_watched_twin(const Status& status,
                                                           const std::string& path,
                                                           const Journals& journals);
// Spares the search, for a link that this node has made.
void note_other_name(FileId id, const std::string& path);

}  // namespace tocsin::snapshot::files
