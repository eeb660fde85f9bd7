#pragma once

#include <unordered_map>

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// The same few paths come up for each output and each record, so they are looked up only once.
class InodeCache {
 public:
  [[nodiscard]] std::optional<std::uint64_t> inode_at(const std::string& path);

 private:
  std::unordered_map<std::string, std::optional<std::uint64_t>> inodes_;
};

// What will be at a path once a history has been undone, seen without changing anything.
class Preview {
 public:
  // With nothing to undo.
  explicit Preview(std::string path);
  // Empty unless the records leave no doubt. `history` must outlive it. Throws Error.
  [[nodiscard]] static std::optional<Preview> after_undo(const History& history,
                                                         const std::string& path,
                                                         InodeCache& cache);

  // Empty unless it is a regular file.
  [[nodiscard]] const std::optional<Stamp>& stamp() const { return stamp_; }
  // Empty if the file cannot be opened. Throws Error.
  [[nodiscard]] std::optional<Bytes> read(std::uint64_t offset, std::size_t size) const;
  // As `next_data_in`.
  [[nodiscard]] std::uint64_t next_data(std::uint64_t offset) const;
  // Whether the file has that inode and ctime, and no undo will touch it.
  [[nodiscard]] bool is_untouched_since(std::uint64_t inode, std::int64_t changed_ns) const {
    return history_ == nullptr && changed_ns != 0 && changed_ns == changed_ns_ && inode == inode_;
  }

 private:
  Preview() = default;
  // False if the steps are about another file with the same number.
  [[nodiscard]] bool take_back(const History& history, std::span<const History::Step> steps,
                               const Sighting& file);

  std::string place_;  // Where the file is now. Empty if only the records have it.
  std::optional<Stamp> stamp_;
  std::uint64_t inode_ = 0;
  std::int64_t changed_ns_ = 0;
  const History* history_ = nullptr;
  std::vector<const History::Step*> old_bytes_;  // Newest first.
};

// The job may have reached the file at `path`, or a folder above it, by way of another mount.
[[nodiscard]] bool moves_a_namesake(const History::Step& step, const std::string& path,
                                    InodeCache& cache);
// Or by another name, while the inodes had other numbers.
[[nodiscard]] bool may_write_twin(const History::Step& step, const Status& file, InodeCache& cache);

}  // namespace tocsin::snapshot::files
