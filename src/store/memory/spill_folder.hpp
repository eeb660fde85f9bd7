#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// What --checkpoint-spill names, or else the first of $TMPDIR, /var/tmp and /tmp that can be
// written, and is on a disk of this machine. A tmpfs is memory under another name, and a file
// server may stall. Empty if there is none.
[[nodiscard]] std::string choose_spill_folder(const RoomSettings& settings);

// Returns false, and sets errno, if the room cannot be had.
[[nodiscard]] bool allocate(int file, std::uint64_t offset, std::uint64_t size);

// A file without a name in RoomSettings::last_resort_folder. Empty if that has no room for it or
// for `room`, or is in memory itself.
[[nodiscard]] Descriptor make_last_resort_file(const RoomSettings& settings, std::uint64_t size,
                                               std::uint64_t room = 0);

// The node's own disk. Calls are thread-safe, and all but `name_in_use` may wait for the disk.
class SpillFolder : public std::enable_shared_from_this<SpillFolder> {
 public:
  explicit SpillFolder(RoomSettings settings) : settings_(std::move(settings)) {}

  // It has no name, and all its room. Throws NoRoom.
  [[nodiscard]] Descriptor make_file(std::uint64_t size);
  // Empty if the file system does not say.
  [[nodiscard]] std::optional<std::uint64_t> free_room();
  // See BufferPool::try_room.
  [[nodiscard]] bool try_room(std::uint64_t size);
  // Empty unless a buffer has gone there, or somebody is waiting for that disk.
  [[nodiscard]] std::string name_in_use() const {
    return has_been_used_ || visitors_ > 0 ? choose_spill_folder(settings_) : "";
  }

 private:
  struct Trial;

  void run(Trial& trial, std::uint64_t size);

  const RoomSettings settings_;
  std::atomic<bool> has_been_used_ = false;
  std::atomic<int> visitors_ = 0;
  std::atomic<bool> is_trying_ = false;
  std::shared_ptr<Trial> held_trial_;  // Used only by the caller of `try_room`.
};

}  // namespace tocsin::store
