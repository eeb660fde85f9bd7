#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.hpp"

namespace tocsin::board {

// Tells whether files have changed since some instant. A file server stamps them by its own clock,
// which may be far from ours, so we make a file there to read that clock, if we may. Where it is
// too close to tell, a file counts as older.
class FileAges {
 public:
  // A change of its mode or its owner does not count.
  [[nodiscard]] bool was_written_since(const std::filesystem::path& file, Instant time);
  // Here any change counts, and so a rename or a new hard link does. A symbolic link is not
  // followed.
  [[nodiscard]] bool has_changed_since(const std::filesystem::path& path, Instant time);
  // Where the symbolic links lead that have been made in this folder.
  [[nodiscard]] std::vector<std::filesystem::path> targets_of_links_since(
      const std::filesystem::path& folder, Instant time);

 private:
  using Stamp = std::chrono::nanoseconds;

  [[nodiscard]] bool is_later(Stamp stamp, Instant time, dev_t device,
                              const std::filesystem::path& folder);

  // The most by which each file system's clock may be ahead of Clock.
  std::map<dev_t, std::chrono::nanoseconds> leads_;
  std::set<std::filesystem::path> tried_folders_;
};

}  // namespace tocsin::board
