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

// Returns what was synced.
std::optional<FileId> sync_and_identify(const std::string& path) {
  if (!status_if_syncable(path)) return std::nullopt;
  const Descriptor file(open_undelegated(path, O_RDONLY | O_NONBLOCK));
  const std::optional<Status> status = file ? cached_status_of(file.get()) : std::nullopt;
  if (!status) return std::nullopt;
  sync_file(file.get(), path);
  return status->id;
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
  const std::vector<std::string> paths(paths_.begin(), paths_.end());
  std::vector<std::optional<FileId>> synced(paths.size());
  std::atomic<std::size_t> taken = 0;
  const auto sync_rest = [&] {
    for (std::size_t next = taken++; next < paths.size(); next = taken++)
      synced[next] = sync_and_identify(paths[next]);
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
  std::set<std::uint64_t> devices;
  for (const auto& [id, path] : missed) {
    if (devices.insert(id.device).second) sync_file_system_of(path);
  }
}

}  // namespace tocsin::snapshot::files
