#pragma once

#include <unordered_map>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Most questions about a path begin with the file system of its folder. While one of these exists,
// its thread asks the kernel only once about each folder.
class KnownFolders {
 public:
  KnownFolders() { present = this; }
  KnownFolders(const KnownFolders&) = delete;
  ~KnownFolders() { present = nullptr; }

  // Empty, with errno set, if the folder cannot be examined.
  [[nodiscard]] static std::optional<std::uint64_t> device_of(const std::string& folder) {
    if (present != nullptr && present->devices_.contains(folder)) return present->devices_[folder];
    const std::optional<Status> status = cached_status_of(folder);
    if (status) note(folder, status->id.device);
    return status ? std::optional(status->id.device) : std::nullopt;
  }
  // A path in /proc may lead elsewhere as soon as its process runs again, so none is kept.
  static void note(const std::string& folder, std::uint64_t device) {
    if (present != nullptr && !folder.starts_with("/proc/")) present->devices_[folder] = device;
  }
  // Call it after a change of names, since a link may now lead to another file system.
  static void forget() {
    if (present != nullptr) present->devices_.clear();
  }

 private:
  static inline thread_local KnownFolders* present = nullptr;
  std::unordered_map<std::string, std::uint64_t> devices_;
};

}  // namespace tocsin::snapshot::files
