#include "agent/code/known_folders.hpp"

#include <sys/stat.h>

#include <algorithm>

namespace tocsin::agent {

namespace fs = std::filesystem;

bool FolderChanges::prove_unmoved(const board::CodeFile& file, const board::CodeFile& old) const {
  const std::string path = fs::path(file.path).lexically_normal();
  const auto holds_file = [&](const std::string& folder) { return path.starts_with(folder + '/'); };
  if (std::ranges::any_of(swapped, holds_file)) return false;
  const std::string changed = path.substr(0, file.changed_length);
  return changed.size() <= 1 || kept_from_start.contains(changed) ||
         fs::path(old.path).lexically_normal().native().starts_with(changed + '/');
}

void KnownFolders::note(const fs::path& file, bool is_from_start) {
  for (fs::path path = file.lexically_normal().parent_path(); path.has_relative_path();
       path = path.parent_path()) {
    struct stat status {};
    if (!folders_.contains(path) && ::stat(path.c_str(), &status) == 0)
      folders_[path] = {status.st_ino, is_from_start};
  }
}

FolderChanges KnownFolders::compare() const {
  FolderChanges changes;
  for (const auto& [path, folder] : folders_) {
    struct stat now {};
    if (::stat(path.c_str(), &now) < 0 || now.st_ino != folder.inode) {
      changes.swapped.insert(path);
    } else if (folder.is_from_start) {
      changes.kept_from_start.insert(path);
    }
  }
  return changes;
}

}  // namespace tocsin::agent
