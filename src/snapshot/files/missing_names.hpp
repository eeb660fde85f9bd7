#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <unordered_set>

namespace tocsin::snapshot::files {

// The names of which this node's cache may be wrong because of a rollback (undo/cached_paths.hpp),
// or because Tocsin has listed their folder (listed_folders.hpp).
class MissingNames {
 public:
  // An undo has taken `path` away, and this node has looked it up since. It goes on believing that
  // the file is missing, though the job makes it again on another node. Without the rollback it
  // would have asked the file server only then.
  void add(std::string_view path);
  // Other nodes may have changed any name on that file system.
  void doubt_all_on(std::uint64_t device);

  // Listings do not count.
  [[nodiscard]] bool is_empty() const { return hashes_.empty() && doubted_devices_.empty(); }
  [[nodiscard]] bool is_any_in(std::string_view path) const;
  // Before a look at `path`. Has the file server asked for each name in it that is still in doubt.
  void refresh(const std::string& path) const;
  // For a path that seems to lead to nothing. Has the file server asked again for each name in it
  // that was given to `add`. False, with errno as it was, if there is none.
  [[nodiscard]] bool look_again(const std::string& path) const;

 private:
  [[nodiscard]] bool has_doubts() const;

  // Of the last names alone, since a call's path may be relative, and cannot be resolved.
  std::unordered_set<std::size_t> hashes_;
  std::set<std::uint64_t> doubted_devices_;
  // A hash of each name that is no longer in doubt, with its folder's inode and count of listings.
  mutable std::unordered_set<std::uint64_t> refreshed_;
};

}  // namespace tocsin::snapshot::files
