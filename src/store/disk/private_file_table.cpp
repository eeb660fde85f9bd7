#include "store/disk/private_file_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>
#include "base/close_descriptors.hpp"
#include "base/error.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tocsin::store {

// If the kernel refuses, the table stays shared, and `tocsin doctor` says so. It also stays shared
// under ThreadSanitizer, which tells descriptors apart by number alone.
void use_private_file_table() {
#ifndef __SANITIZE_THREAD__
  if (!unshare_and_close_descriptors()) return;
  // Occupy descriptors 0 to 2, so that output to a standard stream cannot land in a checkpoint.
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) ::open("/dev/null", O_RDWR | O_CLOEXEC);
#endif
}

PrivateFileTable::PrivateFileTable()
    : thread_([this](const std::stop_token& stop) { work(stop); }) {}

void PrivateFileTable::run(const std::function<void()>& task) {
  std::packaged_task<void()> packaged(task);
  std::unique_lock lock(mutex_);
  task_ = &packaged;
  changed_.notify_all();
  changed_.wait(lock, [this] { return task_ == nullptr; });
  packaged.get_future().get();
}

Descriptor PrivateFileTable::open_path(const std::function<Descriptor()>& open) {
  Descriptor file;  // In the other thread's table.
  std::string route;
  run([&] {
    file = open();
    route = fmt::format("/proc/self/task/{}/fd/{}", ::syscall(SYS_gettid), file.get());
  });
  Descriptor handle(::open(route.c_str(), O_PATH | O_CLOEXEC));
  const int error = errno;
  run([&] { file.reset(); });
  errno = error;
  if (!handle) throw_system_error("share a checkpoint");
  return handle;
}

void PrivateFileTable::work(const std::stop_token& stop) {
  use_private_file_table();
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return task_ != nullptr; })) {
    (*task_)();
    task_ = nullptr;
    changed_.notify_all();
  }
}

}  // namespace tocsin::store
