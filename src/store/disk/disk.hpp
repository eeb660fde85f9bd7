#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/wait_registry.hpp"
#include "store/context.hpp"
#include "store/disk/disk_thread.hpp"
#include "store/disk/folder_lock.hpp"

namespace tocsin::store {

// Runs a checkpoint server's disk I/O, in order, on a separate thread, so that a slow disk delays
// neither encoding nor a restore from memory, and watches how that disk responds. Calls and
// callbacks are on the server's thread.
class Disk {
 public:
  using TaskId = DiskThread::TaskId;
  // What a task works with, on the disk thread. The task may outlive the server.
  struct Access {
    Folder folder;
    const DiskThread::Context& thread;
    std::atomic<std::int64_t>& bytes_left;  // The task sets it, and the folder counts it down.
  };
  using Task = std::function<void(Access& access)>;
  // `failure` is empty unless the task threw Error.
  using Completion = std::function<void(const std::string& failure)>;

  // Each has its own thread, so that a checkpoint or a restore never waits behind a flush.
  enum class Lane : std::uint8_t { flushes, shards };

  Disk(const ServerContext& context, const DiskTimeouts& timeouts, FolderUser user,
       std::size_t node_count);

  // The first folder that a local process names stays. Another node's is used only until then.
  void use_folder(const std::string& folder, bool is_local);
  [[nodiscard]] const std::string& folder() const { return folder_; }
  [[nodiscard]] const FolderUser& user() const { return user_; }
  [[nodiscard]] const DiskTimeouts& timeouts() const { return timeouts_; }
  [[nodiscard]] bool has_folder() const { return !folder_.empty(); }
  void on_eviction(NodeId node);
  void on_admission();

  // `purpose` goes between "the disk, to" and the folder's name.
  TaskId run(std::string_view purpose, Task task, Completion done = {}, Lane lane = Lane::flushes);
  // Returns whether the task was still queued. Cancelling what a later task supersedes keeps work
  // from piling up behind a stalled disk.
  bool cancel(TaskId task, Lane lane = Lane::flushes) { return thread_of(lane).cancel(task); }

  [[nodiscard]] const std::optional<SlowDisk>& slowness() const { return slow_; }
  // Empty unless the disk has been stalled for so long that nobody is to wait for it any more.
  [[nodiscard]] const std::string& outage() const { return outage_; }
  [[nodiscard]] std::uint64_t bytes_left() const;

 private:
  using Count = std::atomic<std::int64_t>;

  [[nodiscard]] DiskThread& thread_of(Lane lane);
  void check_health();
  void register_wait(std::optional<DiskThread::Running> oldest);

  const ServerContext& context_;
  DiskTimeouts timeouts_;
  FolderUser user_;
  std::size_t node_count_;
  std::string folder_;
  bool is_named_locally_ = false;
  std::map<std::string, FolderLock> locks_;  // Of each folder that has been named.
  std::array<std::shared_ptr<Count>, 2> bytes_left_{std::make_shared<Count>(),
                                                    std::make_shared<Count>()};  // By lane.

  Timer health_timer_{context_.loop, [this] { check_health(); }};
  std::optional<SlowDisk> slow_;
  std::string outage_;
  Instant awaited_since_;
  WaitRegistry::Registration wait_;

  DiskThread thread_{context_.loop, "checkpoint-disk"};
  std::optional<DiskThread> shards_thread_;  // Most jobs never need it.
};

}  // namespace tocsin::store
