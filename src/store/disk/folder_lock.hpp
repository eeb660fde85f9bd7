#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "store/disk/folder.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// Holds a checkpoint folder for one node of a job, for as long as it exists (see lock_files.hpp).
// Threads of its own take and renew the lock, so a stalled disk blocks only those who need the
// disk.
class FolderLock {
 public:
  FolderLock(const std::string& path, FolderUser user, NodeId self, std::size_t node_count);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  // Waits briefly for the lock's file to be removed.
  ~FolderLock();

  // Removes that node's lock. It then keeps no later job out, and can remove no checkpoint.
  void on_eviction(NodeId node);
  void on_admission();

  // When the making or the renewal that is under way began, if any.
  [[nodiscard]] std::optional<Instant> busy_since() const;

  // Opens the folder only while this node may use it so. The result may outlive this object. It
  // blocks, and calls `on_wait` as long as it is not the disk that it waits for.
  using Opener = std::function<OpenFolder(FolderUse, const std::function<void()>& on_wait)>;
  [[nodiscard]] Opener opener() const;

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
  std::vector<std::thread> threads_;
};

}  // namespace tocsin::store
