#include "snapshot/image/restore_locks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <thread>

#include "base/error.hpp"
#include "base/time.hpp"
#include "snapshot/image/fdinfo.hpp"

namespace tocsin::image {
namespace {

constexpr Duration retry_interval = 20ms;
constexpr Duration long_wait = 10s;
constexpr Duration wait_max = 5min;  // NFS keeps a lost client's locks for 90 s by default.

std::vector<struct flock> locks_of(const Description& image, const OpenFile& file) {
  return image.array<struct flock>(file.locks);
}

int try_lock(int descriptor, struct flock lock) {
  const pid_t command = std::exchange(lock.l_pid, 0);
  if (command == flock_command) {
    return ::flock(descriptor, (lock.l_type == F_WRLCK ? LOCK_EX : LOCK_SH) | LOCK_NB);
  }
  return ::fcntl(descriptor, command == F_OFD_SETLK ? F_OFD_SETLK : F_SETLK, &lock);
}

}  // namespace

void take_locks(const Description& image, const OpenFile& file, int descriptor) {
  const std::string path = image.text(file.path);
  const Instant began = Clock::now();
  bool has_reported = false;
  for (const struct flock& lock : locks_of(image, file)) {
    while (try_lock(descriptor, lock) < 0) {
      if (errno != EAGAIN && errno != EACCES) throw_system_error("lock " + path);
      const Duration waited = Clock::now() - began;
      if (waited > wait_max) throw Error(fmt::format("another process keeps {} locked", path));
      if (waited > long_wait && !std::exchange(has_reported, true)) {
        fmt::print(stderr, "tocsin: a restore has waited {} s for another process to unlock {}\n",
                   long_wait / 1s, path);
      }
      std::this_thread::sleep_for(retry_interval);
    }
  }
}

void add_lock_steps(Script& script, const Description& image) {
  script.begin("lock a file");
  for (const OpenFile& file : image.open_files) {
    for (struct flock lock : locks_of(image, file)) {
      if (std::exchange(lock.l_pid, 0) != F_SETLK) continue;
      script.call(SYS_fcntl, {static_cast<std::uint64_t>(file.number), F_SETLKW,
                              script.keep(std::as_bytes(std::span(&lock, 1)))});
    }
  }
}

std::uint64_t size_of_lock_steps(const Description& image) {
  std::uint64_t size = page_size;
  for (const OpenFile& file : image.open_files) {
    size += locks_of(image, file).size() * (sizeof(struct flock) + sizeof(Script::Step));
  }
  return size;
}

}  // namespace tocsin::image
