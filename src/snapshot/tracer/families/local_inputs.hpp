// Hosts may each have their own part of an input under one path. An image vouches for the files
// that are open (image/local_file_sample.hpp). This does so for those that a family has read and
// closed. Most are never opened again, so a namesake stops the job only if one is.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "snapshot/family/local_input.hpp"

namespace tocsin::snapshot::family {

// Tells one state of a file from another, on one host.
struct FileState {
  // Empty unless there is a regular file.
  [[nodiscard]] static std::optional<FileState> of(const std::string& path);

  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::int64_t modified_ns = 0;

  friend bool operator==(const FileState&, const FileState&) = default;
};

// The ranks of a node often read the same files, so they share the samples.
class LocalSamples {
 public:
  // Whether a file that is being opened is worth noting. Code has checks of its own, and caches and
  // credentials may well differ between hosts.
  [[nodiscard]] bool is_local_input(const std::string& path);

  void on_changed_by_job(const std::string& path) { by_path_.erase(path); }
  // It has a digest if `budget` has the bytes for that.
  [[nodiscard]] std::optional<LocalInput> of(const std::string& path, std::uint64_t& budget);

 private:
  struct Known {
    FileState state;
    LocalInput input;
  };

  std::map<std::string, Known> by_path_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, bool> is_local_;  // By device.
};

// Those of one family.
class LocalInputs {
 public:
  explicit LocalInputs(LocalSamples& samples) : samples_(samples) {}

  // For a file of which `is_local_input` holds. Throws Error if it is a namesake.
  void before_open(const std::string& path);
  [[nodiscard]] std::vector<LocalInput> save();
  // Call it once the files have been undone.
  void restore(std::vector<LocalInput> saved);

 private:
  // It was read on another disk, and has not been opened here.
  struct Doubt {
    LocalInput input;
    // At the restore. Whatever has been put there since is meant for this host.
    std::optional<FileState> found;
  };
  struct Entry {
    std::string path;
    std::optional<Doubt> doubt;
  };

  LocalSamples& samples_;
  std::vector<Entry> entries_;  // The one that was opened last comes last.
};

}  // namespace tocsin::snapshot::family
