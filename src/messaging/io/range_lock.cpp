#include "messaging/io/range_lock.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <thread>

#include "messaging/engine/engine.hpp"

namespace tocsin::io {
namespace {

// The kernel does not say who holds a lock. After a death, a live holder has this long to finish.
constexpr Duration patience_after_death = 2s;

constexpr Duration pause_min = 20us;
constexpr Duration pause_max = 20ms;

// A lock may lie beyond the end of the file. Each attempt has a petabyte of offsets to itself.
Extent shifted_for(Generation attempt, Extent range) {
  constexpr std::int64_t spacing = std::int64_t{1} << 50;
  constexpr int attempts_apart = 1024;
  return {range.offset + attempt % attempts_apart * spacing, range.size};
}

}  // namespace

RangeLock::RangeLock(messaging::Communicator& comm, int file, Extent range, bool is_exclusive)
    : file_(file),
      range_(shifted_for(comm.engine().self().attempt, range)),
      outcome_(take(comm, is_exclusive ? F_WRLCK : F_RDLCK)) {}

RangeLock::~RangeLock() {
  if (outcome_.ok()) static_cast<void>(set(F_UNLCK));
}

// Only a signal could end a wait in the kernel, and the signals are the program's. So this polls.
Outcome RangeLock::take(messaging::Communicator& comm, short type) const {
  std::optional<Instant> deadline;
  for (Duration pause = pause_min;; pause = std::min(pause + pause / 4, pause_max)) {
    const int error = set(type);
    if (error != EAGAIN && error != EACCES && error != EINTR) return {.error = error};
    std::this_thread::sleep_for(pause);
    comm.engine().check_for_faults();
    if (comm.revoked()) return {.status = messaging::Status::revocation()};
    if (comm.failed().empty()) continue;
    if (!deadline) deadline = Clock::now() + patience_after_death;
    if (Clock::now() > *deadline)
      return {.status = messaging::Status::death_of(comm.failed().back())};
  }
}

// The lock belongs to this opening of the file, so closing another descriptor does not release it.
int RangeLock::set(short type) const {
  if (range_.size == 0) return 0;
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = range_.offset, .l_len = range_.size
  };
  return ::fcntl(file_, F_OFD_SETLK, &lock) < 0 ? errno : 0;
}

}  // namespace tocsin::io
