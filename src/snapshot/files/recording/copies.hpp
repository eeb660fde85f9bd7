// Finds the watched entry that is a copy of an ignored one. Between two file systems a move is a
// copy and a removal, maybe by different processes, and nothing else ties the two together.
#pragma once

#include <map>
#include <set>
#include <variant>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// What an entry has in common with its copies. For a file that is a checksum of its bytes. A link,
// a folder or an empty file is known by its name, its type and its time, which `mv` keeps. Empty if
// the file cannot be read.
[[nodiscard]] std::optional<std::uint64_t> fingerprint_of(const std::string& path,
                                                          const Status& status);

// Of one version, and of this node's entries. A file is read only if its size fits, and only once.
class Copies {
 public:
  struct Copy {
    std::string path;
    FileId id;
    std::uint64_t fingerprint = 0;
  };

  void on_change(const std::string& path);
  // The old names stay, since the call may fail.
  void on_folder_renamed(const std::string& from, const std::string& to);
  // A file that `is_being_written` may change with no call of `on_change`.
  [[nodiscard]] std::optional<Copy> find(const std::string& source, const Status& status,
                                         const std::function<bool(FileId)>& is_being_written);
  // For a source that has gone, while nothing is being written.
  [[nodiscard]] std::optional<Copy> find(std::uint64_t size, std::uint64_t fingerprint);

 private:
  // Like a fingerprint, but needs no reading: the size of a file that has bytes, or else the name.
  using Outline = std::variant<std::uint64_t, std::string>;

  [[nodiscard]] static Outline outline_of(const std::string& path, const Status& status);
  void sort_changed(const std::function<bool(FileId)>& is_being_written);
  [[nodiscard]] std::optional<Copy> find_sorted(const Outline& outline, std::uint64_t wanted);
  // Empty unless there is an entry with that outline.
  [[nodiscard]] std::optional<Copy> read(const std::string& path, const Outline& outline);

  std::set<std::string> paths_;
  // Each path goes through these three in turn.
  std::set<std::string> changed_;
  std::map<Outline, std::set<std::string>> by_outline_;
  std::map<std::uint64_t, std::set<std::string>> by_fingerprint_;
  // By path, stamp and ctime.
  std::map<std::tuple<std::string, Stamp, std::int64_t>, std::optional<std::uint64_t>>
      fingerprints_;
};

}  // namespace tocsin::snapshot::files
