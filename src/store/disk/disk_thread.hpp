#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/event_loop.hpp"
#include "store/disk/private_file_table.hpp"

namespace tocsin::store {

// Runs tasks that block on a file system, one at a time and in order. Such a call may never return
// and cannot be interrupted, so the thread may outlive this object: a task must own all that it
// touches, and reach the rest of the process only through its Context.
class DiskThread {
  struct Shared;

 public:
  struct Context {
    // Distinguishes a slow disk from a stalled one. Call it after each step of bounded size.
    void note_progress() const;
    [[nodiscard]] bool stop_requested() const;
    // Has the owner's loop run `callback`, unless the DiskThread is destroyed.
    void post(std::function<void()> callback) const;
    [[nodiscard]] PrivateFileTable& files() const { return table ? *table : table.emplace(); }

    Shared& shared;
    std::optional<PrivateFileTable>& table;  // Made at first use, since it takes a thread.
  };
  using Task = std::function<void(const Context& context)>;
  using TaskId = std::uint64_t;  // Never 0.

  struct Running {
    TaskId id = 0;
    std::string purpose;
    Instant began;
    Instant progressed;
  };

  DiskThread(EventLoop& owner_loop, const char* name);
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  // Waits for the tasks that remain, but only for as long as they make progress.
  ~DiskThread();

  TaskId submit(std::string purpose, Task task);
  // Returns whether the task was still queued, and so will never run.
  bool cancel(TaskId id);
  // Empty only if no task is queued either.
  [[nodiscard]] std::optional<Running> running() const;

 private:
  static void work(const std::shared_ptr<Shared>& shared, const char* name);

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
  TaskId last_id_ = 0;
};

}  // namespace tocsin::store
