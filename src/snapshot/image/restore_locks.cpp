#include "snapshot/image/restore_locks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <thread>

#include "base/error.hpp"
#include "base/time.hpp"

namespace tocsin::image {
namespace {

constexpr Duration retry_interval = 20ms;
constexpr Duration long_wait = 10s;
constexpr Duration wait_max = 5min;  // NFS keeps a lost client's locks for 90 s by default.

struct flock request_for(const Lock& lock) {
  return {.l_type = static_cast<short>(lock.is_exclusive != 0 ? F_WRLCK : F_RDLCK),
          .l_start = static_cast<off_t>(lock.start),
          .l_len = static_cast<off_t>(lock.size)};
}

int try_lock(int descriptor, const Lock& lock) {
  if (lock.command == flock_command)
    return ::flock(descriptor, (lock.is_exclusive != 0 ? LOCK_EX : LOCK_SH) | LOCK_NB);
  if (lock.command == F_SETLEASE) return ::fcntl(descriptor, F_SETLEASE, F_RDLCK);
  const struct flock request = request_for(lock);
  return ::fcntl(descriptor, lock.command == F_OFD_SETLK ? F_OFD_SETLK : F_SETLK, &request);
}

}  // namespace

void take_locks(const std::vector<Lock>& locks, const std::string& path, int descriptor) {
  const Instant began = Clock::now();
  bool has_reported = false;
  for (const Lock& lock : locks) {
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

void take_locks(const Description& image, const OpenFile& file, int descriptor) {
  take_locks(image.array<Lock>(file.locks), image.text(file.path), descriptor);
}

void add_lock_steps(Script& script, const Description& image) {
  script.begin("lock a file");
  for (const OpenFile& file : image.open_files) {
    for (const Lock& lock : image.array<Lock>(file.locks)) {
      if (lock.command != F_SETLK) continue;
      const struct flock request = request_for(lock);
      script.call(SYS_fcntl, {static_cast<std::uint64_t>(file.number), F_SETLKW,
                              script.keep(std::as_bytes(std::span(&request, 1)))});
    }
  }
}

std::uint64_t size_of_lock_steps(const Description& image) {
  std::uint64_t size = page_size;
  for (const OpenFile& file : image.open_files) {
    size += file.locks.size / sizeof(Lock) * (sizeof(struct flock) + sizeof(Script::Step));
  }
  return size;
}

}  // namespace tocsin::image
