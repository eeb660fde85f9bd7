#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "base/descriptor.hpp"

namespace tocsin::store {

// Gives the calling thread a table of its own, with nothing open.
void use_private_file_table();

// A thread with its own file descriptor table. A process that the agent starts inherits the agent's
// descriptors and has to close them, and on NFS or FUSE a close waits for the file server. So with
// a checkpoint file in the agent's table, a stalled disk would block a replacement rank.
class PrivateFileTable {
 public:
  PrivateFileTable();

  // Runs `task` on that thread, waits for it, and rethrows its exception. The task can use only
  // descriptors that it opens itself; it can reopen the process's through /proc/self/fd.
  void run(const std::function<void()>& task);
  // Gives the caller an O_PATH descriptor of the file that `open` opens on that thread. To close
  // such a descriptor never waits for a file server.
  [[nodiscard]] Descriptor open_path(const std::function<Descriptor()>& open);

 private:
  void work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::packaged_task<void()>* task_ = nullptr;  // Until it is done.
  std::jthread thread_;
};

}  // namespace tocsin::store
