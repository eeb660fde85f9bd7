#include "snapshot/files/recording/unsynced.hpp"

#include <fcntl.h>

#include <future>

#include "base/error.hpp"

namespace tocsin::snapshot::files {
namespace {

std::optional<Status> status_if_syncable(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  return status && (status->is_regular() || status->is_folder()) ? status : std::nullopt;
}

// Empty unless `path` has something that can be synced.
std::optional<std::pair<Descriptor, FileId>> open_and_identify(const std::string& path) {
  if (!status_if_syncable(path)) return std::nullopt;
  Descriptor file(open_undelegated(path, O_RDONLY | O_NONBLOCK));
  const std::optional<Status> status = file ? cached_status_of(file.get()) : std::nullopt;
  return status ? std::optional(std::pair(std::move(file), status->id)) : std::nullopt;
}

// Syncs each file system that has many of `inodes`, and returns their devices. That is faster than
// to sync each inode, but also waits for other programs' files.
std::set<std::uint64_t> sync_crowded(const std::map<FileId, std::string>& inodes) {
  constexpr std::size_t inodes_min = 512;
  std::map<std::uint64_t, std::size_t> counts;
  for (const auto& [id, path] : inodes) ++counts[id.device];
  std::set<std::uint64_t> devices;
  for (const auto& [id, path] : inodes) {
    if (counts[id.device] < inodes_min || devices.contains(id.device)) continue;
    const auto opened = open_and_identify(path);
    if (!opened || opened->second.device != id.device) continue;
    checked(::syncfs(opened->first.get()), "sync the file system of " + path);
    // Without a journal, ext4 writes the last inodes after its flush.
    sync_file(opened->first.get(), path);
    devices.insert(id.device);
  }
  return devices;
}

// Returns what was synced. A file on one of the `synced_devices` is only asked for its errors,
// which `syncfs` does not report before Linux 5.8.
std::optional<FileId> sync_and_identify(const std::string& path,
                                        const std::set<std::uint64_t>& synced_devices) {
  const auto opened = open_and_identify(path);
  if (!opened) return std::nullopt;
  const auto& [file, id] = *opened;
  if (synced_devices.contains(id.device)) {
    checked(::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE), "sync " + path);
  } else {
    sync_file(file.get(), path);
  }
  return id;
}

}  // namespace

void Unsynced::add(const std::string& path) {
  for (const std::string& each : {path, parent_of(path)}) {
    paths_.insert(each);
    if (const auto status = status_if_syncable(each)) inodes_[status->id] = each;
  }
}

void Unsynced::add_ignored(const std::string& path) { paths_.insert({path, parent_of(path)}); }

void Unsynced::merge(Unsynced other) {
  moved_in_.merge(other.moved_in_);
  paths_.merge(other.paths_);
  inodes_.merge(other.inodes_);
}

// Syncs that overlap share the commits of the file system's journal, and the disk's flushes.
void Unsynced::sync() const {
  constexpr std::size_t threads_max = 32;
  constexpr std::size_t paths_per_thread_min = 16;
  std::set<std::uint64_t> devices = sync_crowded(inodes_);
  const std::vector<std::string> paths(paths_.begin(), paths_.end());
  std::vector<std::optional<FileId>> synced(paths.size());
  std::atomic<std::size_t> taken = 0;
  const auto sync_rest = [&] {
    for (std::size_t next = taken++; next < paths.size(); next = taken++)
      synced[next] = sync_and_identify(paths[next], devices);
  };
  std::vector<std::future<void>> helpers(
      std::min(paths.size() / paths_per_thread_min, threads_max));
  for (std::future<void>& helper : helpers) helper = std::async(sync_rest);
  sync_rest();
  for (std::future<void>& helper : helpers) helper.get();

  std::map<FileId, std::string> missed = inodes_;
  for (const std::optional<FileId>& id : synced) {
    if (id) missed.erase(*id);
  }
  for (const std::string& path : moved_in_) {
    const std::optional<Status> status = cached_status_of(path);
    if (status && status->is_folder()) missed.emplace(status->id, path);
  }
  for (const auto& [id, path] : missed) {
    if (devices.insert(id.device).second) sync_file_system_of(path);
  }
}

}  // namespace tocsin::snapshot::files
