// Somebody may have moved or removed a file, or a whole folder, that a rollback needs. What they
// have taken stays theirs: the job gets a copy at the old name, from the file's spare
// (recording/needed_files.hpp), or from the file itself if that is still on this file system.
// That takes proof that the job had closed the file. An open one would be split in two.
#pragma once

#include "snapshot/files/undo/authorship.hpp"

namespace tocsin::snapshot::files {

// A copy of the file, or a symbolic link to its new name.
[[nodiscard]] std::string spare_path(const std::string& version_folder, FileKey file);
// Copies `file` there, if it can. It may run on any thread.
void make_spare(int file, const std::string& spare);

// Makes the missing folders again in which the job has changed names. Throws Error.
void put_back_folders(const Journal& journal, const History& history, const Lineage& lineage);
// Does so for the missing files that the undo needs, and returns whether any. Throws Error.
bool put_back_files(const Journal& journal, const History& history, const Lineage& lineage,
                    const Authorship& authorship);
// After the undo, for a file that a process has open but that no record is about. Throws Error.
void put_back_unchanged(const Journal& journal, const std::string& path, std::uint64_t inode,
                        const Stamp& stamp);
// Whether `put_back_files` has made that inode, for an undo that has yet to end.
[[nodiscard]] bool is_put_back(const Journal& journal, std::uint64_t inode);

}  // namespace tocsin::snapshot::files
