#pragma once

#include <map>
#include <set>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Files and folders whose changes may not yet survive a loss of power. A path may lead elsewhere by
// the time that it is synced, so their inodes are kept too. Descriptors would do, but would hold on
// to the space of files that have been removed.
class Unsynced {
 public:
  // The job is about to change or make whatever has this name.
  void add(const std::string& path);
  // The same for a name at which changes are not recorded. It is not looked at before `sync`.
  void add_ignored(const std::string& path);
  // A folder whose contents are not known may have been given this name.
  void add_moved_in(const std::string& path) { moved_in_.insert(path); }
  // Anything on the file system of this folder may be unsynced.
  void add_file_system_of(const std::string& folder) { add_moved_in(join(folder, ".")); }
  // The job has removed it, so it need not be looked for under another name.
  void drop(FileId id) { inodes_.erase(id); }
  void merge(Unsynced other);

  // If an inode is not at any of the paths, this syncs its whole file system. Throws Error.
  void sync() const;

 private:
  std::set<std::string> paths_;
  std::set<std::string> moved_in_;
  std::map<FileId, std::string> inodes_;  // Each with a path that it has had.
};

}  // namespace tocsin::snapshot::files
