#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "board/code_file.hpp"

namespace tocsin::agent {

// Which of the folders that the job has used are still the same folders. Their ctimes cannot tell:
// a new entry sets the ctime just as a rename of the folder does.
struct FolderChanges {
  std::set<std::string> swapped;  // Another folder has taken the place of each.
  // The job's working folder, its program's, and those above them, if they are still in place.
  std::set<std::string> kept_from_start;

  // Whether `file` is proved to have been at its path since before `old` was loaded. If not, it may
  // have been moved into a search list, in front of `old`. That takes a change to a part of its
  // path, and only a folder that is known to be the same may have changed harmlessly.
  [[nodiscard]] bool prove_unmoved(const board::CodeFile& file, const board::CodeFile& old) const;
};

// Remembers folders by their inode numbers. Each call may block on a file system.
class KnownFolders {
 public:
  // Both note all the folders above `file`, which is an absolute path.
  void note_at_start(const std::filesystem::path& file) { note(file, true); }
  void note_plugin(const std::filesystem::path& file) { note(file, false); }

  [[nodiscard]] FolderChanges compare() const;

 private:
  struct Folder {
    ino_t inode = 0;
    bool is_from_start = false;
  };

  void note(const std::filesystem::path& file, bool is_from_start);

  std::map<std::string, Folder> folders_;  // By path, in normal form.
};

}  // namespace tocsin::agent
