// At a clean stop, each node notes the names in the folders in which it has changed a file. Those
// tell where a later run is likely to have left files, and which were there already
// (later_files.hpp). Each folder has one file in the home journal, `listed.HASH`.
#pragma once

#include <set>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

struct NotedFolder {
  std::string path;
  std::vector<std::uint64_t> name_hashes;  // Sorted.
  std::int64_t time_ns = 0;                // Of the stop, by the journal's file system.

  [[nodiscard]] bool has(const std::string& name) const;

  static auto fields(auto& self) { return std::tie(self.path, self.name_hashes, self.time_ns); }
};

// A stop has little time, so this leaves out the folders that it cannot list within a second.
void note_names_in(const std::set<std::string>& folders, const std::string& journal,
                   const std::string& writer, std::int64_t time_ns);
void remove_lists_of(const std::set<std::string>& folders, const std::string& journal);
// Throws Error.
[[nodiscard]] std::vector<NotedFolder> read_noted_folders(const std::string& journal);

}  // namespace tocsin::snapshot::files
