#pragma once

#include <string>
#include <string_view>
#include <unordered_set>

namespace tocsin::snapshot::files {

// An undo takes away what the job has made, and each node then looks that up
// (undo/cached_paths.hpp). A node that caches goes on believing that it is missing, though the job
// makes it again on another. Without the rollback it would have asked the file server only then.
class MissingNames {
 public:
  void add(std::string_view path);
  [[nodiscard]] bool is_empty() const { return hashes_.empty(); }
  [[nodiscard]] bool is_any_in(std::string_view path) const;
  // For a path that seems to lead to nothing. Has the file server asked again for each such name in
  // it. False, with errno as it was, if there is none.
  [[nodiscard]] bool look_again(const std::string& path) const;

 private:
  // Of the last names alone, since a call's path may be relative, and cannot be resolved.
  std::unordered_set<std::size_t> hashes_;
};

}  // namespace tocsin::snapshot::files
