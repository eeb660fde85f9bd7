#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "agent/code/known_folders.hpp"
#include "base/descriptor.hpp"
#include "board/code_file.hpp"

namespace tocsin::agent {

// Finds an executable as execvp does: in the PATH that `given` sets last, if any, and then in this
// process's own. Empty if there is none, or `program` has a slash.
[[nodiscard]] std::optional<std::string> search_path(const std::string& program,
                                                     std::span<const std::string> given = {});
// The folders of that search, between colons.
[[nodiscard]] std::string searched_folders(std::span<const std::string> given);

// How to start the program so that it runs the job's code.
struct StartPlan {
  std::vector<std::string> executables;  // One for each call of `add_command`.
  std::vector<std::string> variables;    // NAME=VALUE.
  std::string refusal;                   // Why that is impossible. Empty if it is possible.
  // The refusal is only for libraries that have been replaced. A restore can map copies of those.
  bool lacks_only_libraries = false;
  std::set<std::string> removed;  // The paths of plugins and the like, at which there is no file.
  FolderChanges folders;
};

// This node's copies of the files that the job's code came from.
//
// Executables and libraries are pinned: kept open, so that they can still be loaded after a linker
// or an installer has replaced them. For other files a change is only detected. Files that the
// program generates are ignored.
//
// Every call may block on a file system.
class PinnedFiles {
 public:
  // Takes the values of LD_AUDIT and GLIBC_TUNABLES that processes would otherwise have.
  PinnedFiles(std::string other_auditors, std::string other_tunables)
      : other_auditors_(std::move(other_auditors)), other_tunables_(std::move(other_tunables)) {}

  // Finds the program in PATH, and adds it and any scripts among its arguments.
  void add_command(std::span<const std::string> command, std::span<const std::string> variables,
                   const std::string& audit_library);
  void add(const board::CodeFile& file);

  [[nodiscard]] StartPlan plan_start();
  // A file that is no build here that the job has loaded from its path. Empty if there is none.
  [[nodiscard]] std::string find_foreign_file() const;
  // Whether `path` now leads to another file or edition than was added.
  [[nodiscard]] bool has_other_file(const std::string& path) const;
  // Whether it leads to the very file that was added, in any edition.
  [[nodiscard]] bool has_same_inode(const std::string& path) const;
  // Returns once the file systems have answered for every file.
  void probe() const;

 private:
  struct Entry {
    board::CodeFile::Kind kind{};
    std::set<std::uint64_t> checksums;  // Of the builds that the job has loaded from this path.
    std::set<std::uint64_t> loaded_checksums;  // Without the one found here by `add_command`.
    std::uint64_t checksum_here = 0;           // Of the file at this path, when it was last read.
    std::optional<struct stat> status;         // From when the file last matched one of those.
    Descriptor pinned;                         // The file that `status` describes.
    std::size_t tls_size = 0;
  };

  Entry* track(const board::CodeFile& file);
  // False if the file at `path` is a build that the job has not loaded.
  static bool verify(const std::string& path, Entry& entry);
  // Describes what is wrong with the pinned file. Empty if nothing is.
  [[nodiscard]] static std::string check_pinned(Entry& entry);

  [[nodiscard]] std::size_t static_tls_needed() const;

  std::string other_auditors_;
  std::string other_tunables_;
  std::vector<std::string> programs_;           // As they are passed to execve.
  std::vector<std::string> absolute_programs_;  // Their keys in `entries_`.
  Descriptor audit_library_;
  std::map<std::string, Entry> entries_;  // By path.
  KnownFolders folders_;
};

}  // namespace tocsin::agent
