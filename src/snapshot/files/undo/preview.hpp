#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// What will be at a path once a history has been undone, seen without changing anything.
class Preview {
 public:
  // With nothing to undo.
  explicit Preview(std::string path);
  // Empty unless the records leave no doubt. `history` must outlive it. Throws Error.
  [[nodiscard]] static std::optional<Preview> after_undo(const History& history,
                                                         const std::string& path);

  // Empty unless it is a regular file.
  [[nodiscard]] const std::optional<Stamp>& stamp() const { return stamp_; }
  // Empty if the file cannot be opened. Throws Error.
  [[nodiscard]] std::optional<Bytes> read(std::uint64_t offset, std::size_t size) const;

 private:
  Preview() = default;

  std::string place_;  // Where the file is now.
  std::optional<Stamp> stamp_;
  const History* history_ = nullptr;
  std::vector<const History::Step*> old_bytes_;  // Newest first.
};

// The job may have reached the file at `path`, or a folder above it, by way of another mount.
[[nodiscard]] bool moves_a_namesake(const History::Step& step, const std::string& path);
// Or by another name, while the inodes had other numbers.
[[nodiscard]] bool may_write_twin(const History::Step& step, const Status& file);

}  // namespace tocsin::snapshot::files
